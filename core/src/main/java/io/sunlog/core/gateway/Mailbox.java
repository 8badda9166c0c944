package io.sunlog.core.gateway;

import java.util.ArrayList;
import java.util.List;

/** Passes items from any thread to one consumer. The gateway's credits bound their number. */
final class Mailbox<T> {
  private List<T> items = new ArrayList<>();
  private volatile boolean empty = true;

  /** Adds {@code item}, and returns whether the mailbox was empty. */
  synchronized boolean addItem(T item) {
    items.add(item);
    empty = false;
    return items.size() == 1;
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
      return taken;
    }
  }
}
