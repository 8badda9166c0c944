package io.sunlog.core.gateway;

import java.util.ArrayList;
import java.util.List;

/** Passes items from any thread to one consumer. The gateway's credits bound their number. */
final class Mailbox<T> {
  private final long maxBytes;
  private List<T> items = new ArrayList<>();
  private volatile boolean empty = true;
  private volatile long sizeBytes;

  Mailbox(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized void addItem(T item, long itemBytes) {
    sizeBytes += itemBytes;
    items.add(item);
    empty = false;
  }

  boolean isFull() {
    return sizeBytes > maxBytes;
  }

  /** Removes all items, and returns them oldest first. */
  List<T> takeItems() {
    if (empty) {
      return List.of();
    }
    synchronized (this) {
      List<T> taken = items;
      items = new ArrayList<>();
      empty = true;
      sizeBytes = 0;
      return taken;
    }
  }
}
