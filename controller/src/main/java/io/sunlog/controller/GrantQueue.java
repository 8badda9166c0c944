package io.sunlog.controller;

import io.sunlog.core.tuning.GrantRequest;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The scopes that wait for a grant to one region. Open grants are limited in number, so scopes are
 * batched until the latency lost by waiting exceeds the cost of one more grant.
 */
final class GrantQueue {
  private static final int MAX_LENGTH = 8192;
  private static final double MAX_WAIT_SECONDS = 10;

  /** The cost of a grant, in weighted latency. It doubles with each so many open grants. */
  private static final double BASE_COST_MS = 500;

  private static final int GRANTS_PER_COST_DOUBLING = 24;

  private final int region;
  private final ArrayDeque<ScopeRecord> scopes = new ArrayDeque<>();
  private double lossRate;
  private double lossMs;
  private double waitSeconds;

  GrantQueue(int region) {
    this.region = region;
  }

  void addScope(ScopeRecord scope, double gainMs) {
    if (scopes.size() < MAX_LENGTH) {
      scope.queue = this;
      scope.queuedLossRate = 0;
      scopes.addLast(scope);
      updateLossRate(scope, gainMs);
    }
  }

  /** Follows the queued {@code scope}, whose first evaluation may have rested on one report. */
  void updateLossRate(ScopeRecord scope, double gainMs) {
    float scopeLossRate = (float) (gainMs * scope.getRate());
    lossRate += scopeLossRate - scope.queuedLossRate;
    scope.queuedLossRate = scopeLossRate;
  }

  void advanceTime(double elapsedSeconds) {
    lossMs += lossRate * elapsedSeconds;
    waitSeconds += scopes.isEmpty() ? 0 : elapsedSeconds;
  }

  boolean isDue(int grantSize, int openGrantCount, GrantCosts costs) {
    return scopes.size() >= grantSize
        || waitSeconds >= MAX_WAIT_SECONDS
        || lossMs / costs.computeLoadFactor(region)
            >= Math.scalb(BASE_COST_MS, openGrantCount / GRANTS_PER_COST_DOUBLING);
  }

  int getLength() {
    return scopes.size();
  }

  /** Dequeues up to {@code grantSize} scopes, and requests those that still justify a grant. */
  @Nullable GrantRequest removeRequest(int grantSize, GrantCosts costs) {
    long[] granted = new long[Math.min(grantSize, scopes.size())];
    int grantedCount = 0;
    for (int remaining = granted.length; remaining > 0; remaining--) {
      ScopeRecord scope = scopes.removeFirst();
      scope.queue = null;
      if (scope.getOpenGrant() == null && costs.findOffer(scope).region() == region) {
        granted[grantedCount++] = scope.scope;
      }
    }
    if (scopes.isEmpty()) {
      clear();
    }
    return grantedCount == 0
        ? null
        : costs.getHolders().createRequest(region, Arrays.copyOf(granted, grantedCount));
  }

  void clear() {
    scopes.forEach(scope -> scope.queue = null);
    scopes.clear();
    lossRate = 0;
    lossMs = 0;
    waitSeconds = 0;
  }
}
