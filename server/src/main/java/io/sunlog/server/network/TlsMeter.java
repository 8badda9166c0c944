package io.sunlog.server.network;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.Future;

/**
 * Charges a connection's incomplete TLS handshake and incomplete record. The engine keeps both in
 * native memory and reports no sizes, so this follows the record headers of the encrypted input.
 * Only the connection's event loop may change it.
 */
final class TlsMeter {
  private static final int HEADER_BYTES = 5;
  private static final int LENGTH_OFFSET = 3;

  /** The engine's keys, transcript and output during a handshake. */
  private static final int HANDSHAKE_OVERHEAD_BYTES = 32 << 10;

  private final ClientMemory memory;
  private final MemoryAccount.Charge charge;
  private final Future<?> handshake;
  private volatile long handshakeBytes;
  private long receivedBytes;

  // The position in the current record.
  private int headerOffset;
  private int bodyOffset;
  private int bodyBytes;

  TlsMeter(ClientMemory memory, MemoryAccount account, Future<?> handshake) {
    this.memory = memory;
    this.handshake = handshake;
    charge = account.createTransferCharge();
  }

  /** Advances over the readable bytes of {@code input}, without consuming them. */
  void recordInput(ByteBuf input) {
    receivedBytes += input.readableBytes();
    int index = input.readerIndex();
    while (index < input.writerIndex()) {
      if (headerOffset < HEADER_BYTES) {
        if (headerOffset >= LENGTH_OFFSET) {
          bodyBytes = (bodyBytes << 8) | input.getUnsignedByte(index);
        }
        headerOffset++;
        index++;
      } else {
        int byteCount = Math.min(bodyBytes - bodyOffset, input.writerIndex() - index);
        bodyOffset += byteCount;
        index += byteCount;
      }
      if (headerOffset == HEADER_BYTES && bodyOffset == bodyBytes) {
        headerOffset = 0;
        bodyOffset = 0;
        bodyBytes = 0;
      }
    }
  }

  /** Sets the charge, after the engine has processed the recorded input. */
  void updateCharge() {
    boolean finished = handshake.isDone() || charge.getAccount().isClosed();
    long newHandshakeBytes = finished ? 0 : HANDSHAKE_OVERHEAD_BYTES + receivedBytes;
    if (newHandshakeBytes != handshakeBytes) {
      memory.addHandshakeBytes(newHandshakeBytes - handshakeBytes);
      handshakeBytes = newHandshakeBytes;
    }
    // The engine allocates a record's buffer when it has the header.
    charge.setBytes(newHandshakeBytes + bodyBytes);
  }

  boolean isHandshakeDone() {
    return handshake.isDone();
  }

  /** Returns whether a handshake is in progress, and all handshakes are within their share. */
  boolean isHandshakeAdmitted() {
    return handshakeBytes > 0 && memory.hasHandshakeCapacity();
  }
}
