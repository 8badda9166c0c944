package io.sunlog.server.service;

import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.stream.StreamHub;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What the HTTP and gRPC adapters need of a replica or a gateway. No method blocks. */
public interface ApiService {
  /** Returns the executor of a connection or call of the calling event loop. */
  RequestExecutor createHandler(ResponseSink sink, MemoryAccount account);

  StreamHub getStreamHub();

  String getClusterId();

  /** Sends a backup or a refusal to {@code receiver}, whose caller has the admin role. */
  void streamBackup(BackupRequest request, BackupService.Receiver receiver);

  /** Runs {@code converter} on a feed page, outside the event loops. */
  <T> CompletableFuture<T> convertPage(Response page, Function<Response, T> converter);

  boolean isReady();

  /** Counts the outcome "overloaded" of a request that is not known to be a read or a write. */
  void recordOverload();
}
