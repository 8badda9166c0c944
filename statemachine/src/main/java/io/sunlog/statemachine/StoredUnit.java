package io.sunlog.statemachine;

/** Identifies the stored bytes of one version of a {@link Pager}'s unit, on any replica. */
public record StoredUnit(String name, long length, long checksum) {}
