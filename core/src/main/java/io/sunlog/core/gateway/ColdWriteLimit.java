package io.sunlog.core.gateway;

import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the units on disk that a gateway's pending writes need. Once such a write is in the log,
 * all later entries wait for its load, so only its admission can confine the wait to its caller. It
 * is thread-safe. See journal/hang-373-cold-writes-delay-a-sale.md.
 */
final class ColdWriteLimit {
  /** The loads of this much of the inventory take up to 0.2 s. */
  private static final long MAX_PENDING_BYTES = 48 << 20;

  // Small, medium and large loads each have that limit, so that a flood keeps out no smaller one.
  private static final long MEDIUM_LOAD_BYTES = 256 << 10;
  private static final long LARGE_LOAD_BYTES = 8 << 20;

  /** The fixed cost of a load, as a size. */
  private static final long MIN_UNIT_BYTES = 32 << 10;

  /** The units of the writes that one channel has admitted since it last closed its batches. */
  final class Charge {
    private final List<String> units = new ArrayList<>();
    private final Set<Long> admittedScopes = new HashSet<>();

    /** Returns false if {@code command} needs loads for which there is no room now. */
    boolean admitWrite(byte[] command, long scope) {
      Pager pager = publishedPager;
      if (pager == null
          || pager.isFullyResident()
          || pager.isScopeResident(scope)
          || admittedScopes.contains(scope)) {
        return true;
      }
      List<String> missing = pager.findCommandLoads(command);
      if (!missing.isEmpty()) {
        if (!tryAddUnits(missing, missing.stream().mapToLong(pager::getUnitBytes).toArray())) {
          return false;
        }
        units.addAll(missing);
      }
      if (scope != StateMachine.GLOBAL_SCOPE) {
        admittedScopes.add(scope);
      }
      return true;
    }

    /** Empties this charge, and returns the units to pass to {@link #releaseUnits} later. */
    List<String> takeUnits() {
      List<String> taken = units.isEmpty() ? List.of() : List.copyOf(units);
      units.clear();
      admittedScopes.clear();
      return taken;
    }
  }

  private static final class PendingUnit {
    final long bytes;
    final int sizeClass;
    int count;

    PendingUnit(long bytes, int sizeClass) {
      this.bytes = bytes;
      this.sizeClass = sizeClass;
    }
  }

  private volatile @Nullable Pager publishedPager;
  private final Map<String, PendingUnit> pendingUnits = new HashMap<>();

  private final long[] pendingBytes = new long[3];

  void publishPager(@Nullable Pager pager) {
    publishedPager = pager;
  }

  void releaseUnits(List<String> units) {
    units.forEach(this::releaseUnit);
  }

  /** A unit counts once, however many writes need it. The last write may exceed the limit. */
  private synchronized boolean tryAddUnits(List<String> units, long[] sizes) {
    long addedBytes = 0;
    for (int index = 0; index < sizes.length; index++) {
      sizes[index] = Math.max(sizes[index], MIN_UNIT_BYTES);
      addedBytes += pendingUnits.containsKey(units.get(index)) ? 0 : sizes[index];
    }
    int sizeClass = addedBytes < MEDIUM_LOAD_BYTES ? 0 : addedBytes < LARGE_LOAD_BYTES ? 1 : 2;
    if (addedBytes > 0 && pendingBytes[sizeClass] >= MAX_PENDING_BYTES) {
      return false;
    }
    pendingBytes[sizeClass] += addedBytes;
    for (int index = 0; index < sizes.length; index++) {
      long bytes = sizes[index];
      pendingUnits.computeIfAbsent(units.get(index), _ -> new PendingUnit(bytes, sizeClass))
          .count++;
    }
    return true;
  }

  private synchronized void releaseUnit(String name) {
    PendingUnit unit = Objects.requireNonNull(pendingUnits.get(name));
    if (--unit.count == 0) {
      pendingUnits.remove(name);
      pendingBytes[unit.sizeClass] -= unit.bytes;
    }
  }
}
