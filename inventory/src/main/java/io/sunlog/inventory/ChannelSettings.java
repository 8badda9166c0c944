package io.sunlog.inventory;

/**
 * A channel apart from its seats.
 *
 * @param presale whether it also sells while the event is closed
 * @param codeRequired whether a request needs an access code, and not only the channel's name
 */
public record ChannelSettings(String name, boolean presale, boolean codeRequired) {
  static final ChannelSettings PUBLIC =
      new ChannelSettings(SeatAccess.PUBLIC_CHANNEL, false, false);

  ByteWriter writeTo(ByteWriter writer) {
    return writer.writeText(name).writeBoolean(presale).writeBoolean(codeRequired);
  }

  static ChannelSettings readFrom(ByteReader reader) {
    return new ChannelSettings(reader.readText(), reader.readBoolean(), reader.readBoolean());
  }
}
