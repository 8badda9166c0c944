package io.sunlog.client.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Resolves host names on other threads, one for each name that is being looked up. Netty's default
 * resolver blocks the event loop, and with it the timeouts and the requests to every replica.
 */
final class HostResolver extends AddressResolverGroup<InetSocketAddress> {
  static final HostResolver DEFAULT = new HostResolver(InetAddress::getByName);

  interface NameService {
    /** Returns an address of {@code host}. It may block. */
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private final NameService nameService;
  private final Map<String, CompletableFuture<InetAddress>> lookups = new ConcurrentHashMap<>();
  private final Executor lookupThreads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("sunlog-client-resolver", true));

  HostResolver(NameService nameService) {
    this.nameService = nameService;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
    return new InetNameResolver(eventLoop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        resolveHost(host, Function.identity(), promise);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        resolveHost(host, List::of, promise);
      }
    }.asAddressResolver();
  }

  private <T> void resolveHost(String host, Function<InetAddress, T> mapper, Promise<T> promise) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      promise.trySuccess(mapper.apply(literal));
      return;
    }
    var unused =
        startLookup(host)
            .whenComplete(
                (address, failure) -> {
                  if (failure == null) {
                    promise.trySuccess(mapper.apply(address));
                  } else {
                    promise.tryFailure(failure);
                  }
                });
  }

  /** Starts a lookup of {@code host}, or returns the one that is running. */
  private CompletableFuture<InetAddress> startLookup(String host) {
    CompletableFuture<InetAddress> lookup = new CompletableFuture<>();
    CompletableFuture<InetAddress> runningLookup = lookups.putIfAbsent(host, lookup);
    if (runningLookup != null) {
      return runningLookup;
    }
    lookupThreads.execute(
        () -> {
          try {
            lookup.complete(nameService.findAddress(host));
          } catch (UnknownHostException | RuntimeException e) {
            lookup.completeExceptionally(e);
          } finally {
            lookups.remove(host, lookup);
          }
        });
    return lookup;
  }
}
