package io.sunlog.node.storage;

/** The owner of a data directory. Storage refuses a directory that has another owner. */
public record StorageIdentity(String clusterId, String replicaId) {}
