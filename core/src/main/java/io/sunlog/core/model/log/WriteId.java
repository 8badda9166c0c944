package io.sunlog.core.model.log;

/** The session fields of an operator's change, as in a {@link Payload.ClientCommand}. */
public record WriteId(ClientId clientId, long sequence, long firstUnansweredSequence) {}
