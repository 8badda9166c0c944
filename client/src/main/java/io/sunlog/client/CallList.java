package io.sunlog.client;

import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls in submission order. All calls have the same timeout, so this is also the
 * order of their deadlines, and none needs a timer.
 */
final class CallList {
  private @Nullable Call first;
  private @Nullable Call last;

  @Nullable Call getFirst() {
    return first;
  }

  void addCall(Call call) {
    call.previous = last;
    if (last == null) {
      first = call;
    } else {
      last.next = call;
    }
    last = call;
  }

  void removeCall(Call call) {
    if (call.previous == null) {
      first = call.next;
    } else {
      call.previous.next = call.next;
    }
    if (call.next == null) {
      last = call.previous;
    } else {
      call.next.previous = call.previous;
    }
    call.previous = null;
    call.next = null;
  }
}
