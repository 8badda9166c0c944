package io.sunlog.core.model.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.log.Payload.GrantScopes.Witness;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrantTableTest {
  private static final long TERM = 2;

  @Test
  void snapshotKeepsEveryFieldOfTheLargestGrant() throws IOException {
    long[] scopes = new long[Grant.MAX_SCOPE_COUNT];
    Arrays.setAll(scopes, slot -> slot + 1);

    Grant grant = GrantTable.readGrants(TERM, openInput(encodeGrant(scopes))).getFirst();

    assertThat(grant.getPosition()).isEqualTo(new LogPosition(TERM, 7));
    assertThat(grant.getHolder()).isEqualTo(3);
    assertThat(grant.getWitnesses()).isEqualTo(0b101010);
    assertThat(List.of(1, 3, 5)).map(grant::getBootId).containsExactly(11L, 33L, 55L);
    assertThat(grant.getHolderStreamsId()).isEqualTo(9);
    assertThat(grant.isLeased()).isFalse();
    assertThat(grant.isActive()).isTrue();
    assertThat(grant.getScopes()).isEqualTo(scopes);
  }

  @Test
  void truncatedSnapshotIsRefused() throws IOException {
    byte[] encoded = encodeGrant(new long[] {1});

    for (int length = 0; length < encoded.length; length++) {
      DataInputStream input = openInput(Arrays.copyOf(encoded, length));
      assertThatThrownBy(() -> GrantTable.readGrants(TERM, input)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void entryOfAnEarlierReleaseNamesOnlyItsHolder() {
    byte[] encoded = HexFormat.of().parseHex("09" + "03" + "0000000000000021" + "0000000000000005");

    var entry = (Payload.GrantScopes) PayloadCodec.decodePayload(encoded, 0);

    assertThat(entry.witnesses()).containsExactly(new Witness(3, 33));
    assertThat(entry.scopes()).containsExactly(5);
  }

  private static byte[] encodeGrant(long[] scopes) throws IOException {
    var witnesses = List.of(new Witness(3, 33), new Witness(1, 11), new Witness(5, 55));
    GrantTable table = new GrantTable(TERM, List.of());
    table.observeEntry(
        LogEntry.create(7, TERM, 0, new Payload.GrantScopes(witnesses, 9, false, scopes)));
    table.observeEntry(LogEntry.create(8, TERM, 0, new Payload.ActivateGrant(7)));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    GrantTable.writeGrants(table.copyGrants(), new DataOutputStream(bytes));
    return bytes.toByteArray();
  }

  private static DataInputStream openInput(byte[] encoded) {
    return new DataInputStream(new ByteArrayInputStream(encoded));
  }
}
