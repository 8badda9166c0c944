package io.sunlog.server;

import io.sunlog.node.SunlogNode;
import io.sunlog.server.http.HttpResource;
import io.sunlog.server.monitoring.HealthChecks;
import io.sunlog.server.translation.Responses;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assembles what a replica serves over HTTP besides the API. */
final class Monitoring implements AutoCloseable {
  private final Map<String, HttpResource> resources = new HashMap<>();

  Monitoring(SunlogNode node, ServerConfiguration configuration) {
    addHealthCheck("/livez", () -> HealthChecks.checkLiveness(node));
    addHealthCheck("/readyz", () -> HealthChecks.checkReadiness(node));
  }

  Map<String, HttpResource> getResources() {
    return Map.copyOf(resources);
  }

  @Override
  public void close() {}

  private void addHealthCheck(String path, Supplier<HealthChecks.@Nullable Failure> check) {
    resources.put(
        path,
        new HttpResource(true, _ -> CompletableFuture.completedFuture(describeCheck(check.get()))));
  }

  private static HttpResource.Content describeCheck(HealthChecks.@Nullable Failure failure) {
    return HttpResource.Content.convertResponse(
        (failure == null
                ? Responses.createOk()
                : Responses.createUnknown(failure.reason(), failure.message()))
            .build());
  }
}
