package io.sunlog.core.gateway;

import io.sunlog.core.model.memory.LoadSizes;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the units on disk that a gateway's pending writes need. The leader delays such writes,
 * which would otherwise take the room of all other requests. It is thread-safe. See
 * journal/hang-373-cold-writes-delay-a-sale.md.
 */
final class ColdWriteLimit {
  /** For each size class. The loads of this much of the inventory take up to 0.2 s. */
  private static final long MAX_PENDING_BYTES = 48 << 20;

  /** Whether a write needs loads, and whether there is room for them. */
  enum Admission {
    RESIDENT,
    COLD,
    REFUSED
  }

  /** The units of the writes that one channel has admitted since it last closed its batches. */
  final class Charge {
    private final List<String> units = new ArrayList<>();
    private final Map<Long, Admission> admittedScopes = new HashMap<>();

    Admission admitWrite(byte[] command, long scope) {
      Pager pager = publishedPager;
      if (pager == null || pager.isFullyResident() || pager.isScopeResident(scope)) {
        return Admission.RESIDENT;
      }
      Admission admission = admittedScopes.get(scope);
      if (admission != null) {
        return admission;
      }
      List<String> missing = pager.findCommandLoads(command);
      if (!missing.isEmpty()) {
        if (!tryAddUnits(missing, missing.stream().mapToLong(pager::getUnitBytes).toArray())) {
          return Admission.REFUSED;
        }
        units.addAll(missing);
      }
      admission = missing.isEmpty() ? Admission.RESIDENT : Admission.COLD;
      if (scope != StateMachine.GLOBAL_SCOPE) {
        admittedScopes.put(scope, admission);
      }
      return admission;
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

  private final long[] pendingBytes = new long[LoadSizes.CLASS_COUNT];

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
      sizes[index] = Math.max(sizes[index], LoadSizes.MIN_BYTES);
      addedBytes += pendingUnits.containsKey(units.get(index)) ? 0 : sizes[index];
    }
    int sizeClass = LoadSizes.computeClass(addedBytes);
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
