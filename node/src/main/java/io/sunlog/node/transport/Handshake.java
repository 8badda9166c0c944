package io.sunlog.node.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Versions;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.node.codec.MalformedMessageException;
import io.sunlog.node.codec.WireReader;
import io.sunlog.node.codec.WireWriter;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes in each direction of a connection: a magic number, the highest and the lowest
 * protocol version, and a frame with these components. Later versions may only append to the frame.
 *
 * @param streamNumber counts the connecting replica's streams on this link since its start. All
 *     connections of a stream have the same number
 * @param formerAddress where the sender listens until it restarts, if its configuration has another
 *     address by now
 */
record Handshake(
    String clusterId,
    LogId logId,
    long membershipDigest,
    long sessionWindow,
    long maxSessionCount,
    long maxSessionBytes,
    String senderId,
    String receiverId,
    Lane lane,
    long streamNumber,
    long bootId,
    @Nullable InetSocketAddress formerAddress) {
  /** "SUNL" in ASCII. */
  private static final int MAGIC = 0x53554E4C;

  private static final int PREAMBLE_BYTES = Integer.BYTES + 2 * Short.BYTES;
  private static final int MAX_BODY_BYTES = 4096;
  private static final List<Lane> LANES = List.of(Lane.values());

  /** Returns this replica's handshake, which {@link #addressTo} completes. */
  static Handshake createLocal(TransportOptions options) {
    ReplicaOptions replica = options.replica();
    Limits limits = replica.limits();
    return new Handshake(
        options.clusterId(),
        options.logId(),
        computeDigest(replica.membership()),
        limits.sessionWindow(),
        limits.maxSessionCount(),
        limits.maxSessionBytes(),
        replica.membership().getId(replica.self()),
        "",
        Lane.CONTROL,
        0,
        replica.bootId(),
        null);
  }

  /**
   * Consumes a handshake, or returns null if it is incomplete.
   *
   * @throws MalformedMessageException if {@code input} is not a handshake of a compatible release
   */
  static @Nullable Handshake readFrom(ByteBuf input) {
    if (!input.isReadable(PREAMBLE_BYTES)) {
      return null;
    }
    int startIndex = input.readerIndex();
    int magic = input.readInt();
    if (magic != MAGIC) {
      throw new MalformedMessageException(
          "the magic number is %08x, expected %08x: the peer is not a sunlog replica"
              .formatted(magic, MAGIC));
    }
    int maxVersion = input.readUnsignedShort();
    // Version 1 states no range.
    int minVersion = maxVersion == 1 ? 1 : input.readUnsignedShort();
    if (Math.max(minVersion, Versions.MIN_PROTOCOL) > Math.min(maxVersion, Versions.PROTOCOL)) {
      throw new MalformedMessageException(
          "the peer implements protocol versions %s to %s, and this replica %s to %s; upgrade %s"
              .formatted(
                  minVersion,
                  maxVersion,
                  Versions.MIN_PROTOCOL,
                  Versions.PROTOCOL,
                  maxVersion < Versions.PROTOCOL ? "the peer" : "this replica"));
    }
    ByteBuf body = Frames.readFrame(input, MAX_BODY_BYTES);
    if (body == null) {
      input.readerIndex(startIndex);
      return null;
    }
    WireReader reader = new WireReader(body);
    Handshake handshake =
        new Handshake(
            reader.readString("clusterId"),
            new LogId(new UUID(reader.readFixedLong("logId"), reader.readFixedLong("logId"))),
            reader.readFixedLong("membershipDigest"),
            reader.readVarLong("sessionWindow"),
            reader.readVarLong("maxSessionCount"),
            reader.readVarLong("maxSessionBytes"),
            reader.readString("senderId"),
            reader.readString("receiverId"),
            reader.readEnum("lane", LANES),
            reader.readVarLong("streamNumber"),
            reader.readFixedLong("bootId"),
            readAddress(reader));
    if (maxVersion <= Versions.PROTOCOL) {
      reader.requireEnd();
    }
    if (handshake.bootId == 0) {
      throw new MalformedMessageException("bootId must not be 0");
    }
    return handshake;
  }

  /** Returns the description of a difference, or null if the values are equal. */
  static @Nullable String describeMismatch(String field, Object actual, Object expected) {
    return actual.equals(expected)
        ? null
        : "%s is \"%s\", expected \"%s\"".formatted(field, actual, expected);
  }

  /** Port 0 stands for no address. */
  private static @Nullable InetSocketAddress readAddress(WireReader reader) {
    int port = reader.readInt("formerAddress.port", 0, 65_535);
    return port == 0
        ? null
        : InetSocketAddress.createUnresolved(reader.readString("formerAddress.host"), port);
  }

  Handshake addressTo(String newReceiverId, Lane newLane, long newStreamNumber) {
    return addressTo(newReceiverId, newLane, newStreamNumber, null);
  }

  Handshake addressTo(
      String newReceiverId,
      Lane newLane,
      long newStreamNumber,
      @Nullable InetSocketAddress newFormerAddress) {
    return new Handshake(
        clusterId,
        logId,
        membershipDigest,
        sessionWindow,
        maxSessionCount,
        maxSessionBytes,
        senderId,
        newReceiverId,
        newLane,
        newStreamNumber,
        bootId,
        newFormerAddress);
  }

  ByteBuf encode() {
    ByteBuf output =
        Unpooled.buffer()
            .writeInt(MAGIC)
            .writeShort(Versions.PROTOCOL)
            .writeShort(Versions.MIN_PROTOCOL);
    int headerIndex = Frames.beginFrame(output);
    WireWriter writer = new WireWriter(output);
    writer.writeString(clusterId);
    writer.writeFixedLong(logId.value().getMostSignificantBits());
    writer.writeFixedLong(logId.value().getLeastSignificantBits());
    writer.writeFixedLong(membershipDigest);
    writer.writeVarLong(sessionWindow);
    writer.writeVarLong(maxSessionCount);
    writer.writeVarLong(maxSessionBytes);
    writer.writeString(senderId);
    writer.writeString(receiverId);
    writer.writeEnum(lane);
    writer.writeVarLong(streamNumber);
    writer.writeFixedLong(bootId);
    writer.writeVarLong(formerAddress == null ? 0 : formerAddress.getPort());
    if (formerAddress != null && formerAddress.getPort() != 0) {
      writer.writeString(formerAddress.getHostString());
    }
    Frames.endFrame(output, headerIndex);
    return output;
  }

  /** Returns why the replica of {@code local} must refuse this handshake, or null. */
  @Nullable String findMismatch(Handshake local) {
    return Stream.<@Nullable String>of(
            describeMismatch("the cluster id", clusterId, local.clusterId),
            describeMismatch("the log id", logId, local.logId),
            describeMismatch(
                "the digest of the replicas' ids, regions and order",
                HexFormat.of().toHexDigits(membershipDigest),
                HexFormat.of().toHexDigits(local.membershipDigest)),
            describeMismatch("sessionWindow", sessionWindow, local.sessionWindow),
            describeMismatch("maxSessionCount", maxSessionCount, local.maxSessionCount),
            describeMismatch("maxSessionBytes", maxSessionBytes, local.maxSessionBytes),
            describeMismatch("the receiver id", receiverId, local.senderId))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static long computeDigest(Membership membership) {
    MessageDigest digest = Digests.createSha256();
    for (Membership.Member member : membership.members()) {
      for (String name : List.of(member.id(), member.region())) {
        digest.update((name.length() + ":" + name).getBytes(UTF_8));
      }
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }
}
