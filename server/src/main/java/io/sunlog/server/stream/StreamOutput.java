package io.sunlog.server.stream;

import io.sunlog.api.v1.Response;
import io.sunlog.server.network.MemoryAccount;
import java.util.List;

/** The client's end of one stream. Its event loop makes all calls, those of the listeners too. */
public interface StreamOutput {
  MemoryAccount getAccount();

  StreamMessage.Encoding getEncoding();

  /**
   * Sets what runs when {@link #isWritable} becomes true, and when the client has gone. It is
   * called before the stream's request handler returns.
   */
  void setListeners(Runnable writabilityListener, Runnable closeListener);

  /** Returns whether the earlier messages have left, or nearly so. */
  boolean isWritable();

  /** Writes and flushes {@code messages}. */
  void sendMessages(List<StreamMessage> messages);

  /** Ends the stream with {@code failure}, which is not OK. No other call follows. */
  void endStream(Response failure);
}
