package io.sunlog.core.gateway;

/** Identifies a request or a batch at the peer that proxied it here. */
record ProxyOrigin(int sender, long bootId, long id) {}
