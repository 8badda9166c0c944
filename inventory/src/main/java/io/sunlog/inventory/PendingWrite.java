package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;

/** A decoded command in a pending set, under its caller's {@code id}. */
record PendingWrite(long id, EventCommand command) {}
