package io.sunlog.simulator.cluster;

import io.sunlog.core.model.message.Message;

/** A message on its way from one start of {@code sender} to {@code recipient}. */
public record Envelope(int sender, long senderBootId, int recipient, Message message) {}
