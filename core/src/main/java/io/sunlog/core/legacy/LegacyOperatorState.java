package io.sunlog.core.legacy;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.tuning.TuningPolicy;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads the operators' sections of a snapshot of content version 1 to 3, as entries to replay. */
public final class LegacyOperatorState {
  /** Set in a pin's count of configured values if an {@code int} and a {@code long} follow. */
  private static final int UNREAD_FILES_FLAG = 0x80;

  private LegacyOperatorState() {}

  public static List<Payload> readPins(DataInputStream input, int version) throws IOException {
    List<Payload> pins = new ArrayList<>();
    for (int remaining = input.readByte(); remaining > 0; remaining--) {
      TuningPolicy.Setting setting = TuningPolicy.Setting.fromCode(input.readByte());
      int value = input.readInt();
      int countAndFlag = version >= 3 ? input.readUnsignedByte() : 0;
      if ((countAndFlag & UNREAD_FILES_FLAG) != 0) {
        input.skipNBytes(Integer.BYTES + Long.BYTES);
      }
      List<Integer> configuredValues = new ArrayList<>();
      while (configuredValues.size() <= (countAndFlag & ~UNREAD_FILES_FLAG)) {
        configuredValues.add(input.readInt());
      }
      pins.add(new Payload.PolicyChange(setting, value, List.copyOf(configuredValues)));
    }
    return pins;
  }

  /** Skips the latest entries with tickets, which versions 2 and 3 have. */
  public static void skipChangeHistory(DataInputStream input) throws IOException {
    input.skipNBytes(2 * Long.BYTES);
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      input.skipNBytes(input.readUnsignedByte() + 1L);
    }
  }

  /** Reads the announcements of version 3. Their time followed the replicas' median wall clock. */
  public static List<Payload> readAnnouncements(DataInputStream input) throws IOException {
    List<Payload> announcements = new ArrayList<>();
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      announcements.add(
          new Payload.OperatorAction(
              Payload.OperatorAction.Kind.ANNOUNCE_SALE, input.readByte(), input.readLong()));
    }
    return announcements;
  }
}
