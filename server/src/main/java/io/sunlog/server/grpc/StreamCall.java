package io.sunlog.server.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.stream.StreamMessage;
import io.sunlog.server.stream.StreamOutput;
import java.io.InputStream;
import java.util.List;

/** A call of {@code StreamSeats} or {@code StreamLog}, whose responses are in their wire form. */
final class StreamCall implements StreamOutput {
  private static final StreamMessage.Encoding ENCODING =
      message -> message.getResponse().toByteArray();

  private final ServerCallStreamObserver<InputStream> call;
  private final MemoryAccount account;

  StreamCall(ServerCallStreamObserver<InputStream> call, MemoryAccount account) {
    this.call = call;
    this.account = account;
  }

  @Override
  public MemoryAccount getAccount() {
    return account;
  }

  @Override
  public StreamMessage.Encoding getEncoding() {
    return ENCODING;
  }

  @Override
  public void setListeners(Runnable writabilityListener, Runnable closeListener) {
    call.setOnReadyHandler(writabilityListener);
    call.setOnCancelHandler(closeListener);
    call.setOnCloseHandler(closeListener);
  }

  @Override
  public boolean isWritable() {
    return call.isReady();
  }

  @Override
  public void sendMessages(List<StreamMessage> messages) {
    messages.forEach(message -> call.onNext(new EncodedMessage(message.getBytes(ENCODING))));
  }

  @Override
  public void endStream(Response failure) {
    call.onNext(new EncodedMessage(failure.toByteArray()));
    call.onCompleted();
  }
}
