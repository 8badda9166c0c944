package io.sunlog.client;

/** The wire protocol of a client. */
public enum Transport {
  /** One multiplexed, batching gRPC stream for each connection. The default and the cheapest. */
  STREAM,
  /** One unary gRPC call for each request. */
  GRPC,
  /** HTTP/JSON over a pool of keep-alive connections. Its endpoints are the HTTP addresses. */
  HTTP
}
