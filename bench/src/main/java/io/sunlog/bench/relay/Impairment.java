package io.sunlog.bench.relay;

/** A fault on the data that {@code sender} sends to {@code receiver}, on any connection. */
public record Impairment(String sender, String receiver, boolean cut, double extraDelayMs) {}
