package io.sunlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.MemoryAccount;
import java.util.List;

/** Charges the parsed headers of an incomplete request head to its connection. */
final class MeteredRequestDecoder extends HttpRequestDecoder {
  /** The objects of one parsed header. */
  static final int HEADER_OVERHEAD_BYTES = 128;

  private final MemoryAccount.Charge charge;
  private long pendingBytes;

  MeteredRequestDecoder(ClientConnection connection) {
    charge = connection.getAccount().createTransferCharge();
    connection.meterDecoder(this);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int startOffset = input.readerIndex();
    super.decode(context, input, output);
    pendingBytes = output.isEmpty() ? pendingBytes + input.readerIndex() - startOffset : 0;
    charge.setBytes(pendingBytes);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    pendingBytes += HEADER_OVERHEAD_BYTES;
    return super.splitHeaderName(line, start, length);
  }
}
