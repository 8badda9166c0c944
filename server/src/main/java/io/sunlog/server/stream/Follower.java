package io.sunlog.server.stream;

import io.sunlog.api.v1.Response;
import io.sunlog.server.security.Caller;
import io.sunlog.server.translation.Responses;
import java.time.Duration;
import java.util.List;

/**
 * One stream, on its event loop. It has a position in its topic and no queue: it takes what it
 * lacks whenever its output is writable.
 */
abstract class Follower extends DeliveryLoop.Task {
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

  final StreamOutput output;
  final DeliveryLoop loop;

  private final Topic topic;
  private final Caller caller;
  private final Runnable closeAction;

  /** The first barrier that starts after the request. Nothing is sent before it. */
  private final long barrierNumber;

  private boolean blocked;
  private long blockedNanos;
  private boolean closed;

  /** What the hub gives each follower. {@code closeAction} must run once, at the end. */
  record Context(
      StreamOutput output,
      Caller caller,
      DeliveryLoop loop,
      long barrierNumber,
      Runnable closeAction) {}

  Follower(Topic topic, Context context) {
    this.topic = topic;
    output = context.output();
    caller = context.caller();
    loop = context.loop();
    barrierNumber = context.barrierNumber();
    closeAction = context.closeAction();
    output.setListeners(this::handleWritability, this::markClosed);
  }

  /** Sends what the client lacks, and returns the number of bytes. */
  abstract int sendUpdates();

  final boolean isClosed() {
    return closed;
  }

  final boolean isAdmittedBy(Topic.Confirmation confirmation) {
    return confirmation.barrierNumber() >= barrierNumber;
  }

  @Override
  final int runStep() {
    try {
      return closed ? 0 : serveClient();
    } catch (RuntimeException | Error failure) {
      markClosed();
      output.getAccount().failConnection(failure);
      return 0;
    }
  }

  @Override
  final boolean hasSteps() {
    return false;
  }

  final void endStream(Response failure) {
    if (!closed) {
      markClosed();
      output.endStream(failure);
    }
  }

  /** Sends {@code messages} and returns their size, or 0 if the connection lacks the memory. */
  final int trySendMessages(List<StreamMessage> messages) {
    int sizeBytes = 0;
    for (StreamMessage message : messages) {
      sizeBytes += message.getBytes(output.getEncoding()).length;
    }
    if (!output.getAccount().hasCapacity(sizeBytes)) {
      return 0;
    }
    output.sendMessages(messages);
    return sizeBytes;
  }

  private int serveClient() {
    Response failure = topic.getFailure();
    if (caller.isRevoked()) {
      endOverloaded("the token of this stream was revoked or changed");
    } else if (failure != null) {
      endStream(failure);
    } else if (output.isWritable()) {
      blocked = false;
      return sendUpdates();
    } else if (!blocked) {
      blocked = true;
      blockedNanos = System.nanoTime();
    } else if (System.nanoTime() - blockedNanos > STALL_TIMEOUT.toNanos()) {
      endOverloaded("the stream was not read for " + STALL_TIMEOUT.toMinutes() + " minutes");
    }
    return 0;
  }

  private void endOverloaded(String message) {
    endStream(Responses.createUnknown(Responses.OVERLOADED, message).build());
  }

  private void handleWritability() {
    if (blocked) {
      loop.queueTask(this);
    }
  }

  private void markClosed() {
    if (!closed) {
      closed = true;
      closeAction.run();
    }
  }
}
