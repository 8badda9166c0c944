package io.sunlog.controller;

import java.util.ArrayList;
import java.util.List;

/**
 * Divides each gateway's demand among classes of scopes, so that a plan's best grants can be costed
 * without visiting a scope. Each region has one class of busy scopes and one of other scopes.
 */
final class ScopeProfile {
  /** A gateway's shares span at least this many operations. */
  private static final double MIN_OPERATION_COUNT = 200;

  private static final double TIME_CONSTANT_SECONDS = 0.5;
  private static final double MIN_SHARE = 0.001;

  /**
   * Scopes that one region would hold.
   *
   * @param readShares the share of each gateway's reads that goes to them
   * @param scopeWriteRate the write rate of the scope that an average read of them meets
   */
  record ScopeClass(int region, double[] readShares, double[] writeShares, double scopeWriteRate) {}

  /** One gateway's counts by class. The last class holds the scopes that cannot be granted. */
  private record Counts(double[] reads, double[] writes, double[] writeRateSums) {}

  private final int classCount;
  private final long[] reportNanos;
  private final List<Counts> gateways = new ArrayList<>();

  ScopeProfile(int replicaCount, int regionCount) {
    reportNanos = new long[replicaCount];
    classCount = 2 * regionCount;
    for (int gateway = 0; gateway < replicaCount; gateway++) {
      gateways.add(
          new Counts(
              new double[classCount + 1], new double[classCount + 1], new double[classCount + 1]));
    }
  }

  static int getClassIndex(int region, boolean busy) {
    return 2 * region + (busy ? 1 : 0);
  }

  /** Discounts the earlier reports of {@code gateway} before one at {@code nowNanos}. */
  void startReport(int gateway, long nowNanos) {
    Counts counts = gateways.get(gateway);
    double elapsedSeconds = Math.max(0, nowNanos - reportNanos[gateway]) / 1e9;
    reportNanos[gateway] = nowNanos;
    double total = Math.max(1, sumValues(counts.reads()) + sumValues(counts.writes()));
    double retainedShare = Smoothing.smoothValue(1, 0, elapsedSeconds, TIME_CONSTANT_SECONDS);
    double scale = Math.clamp(MIN_OPERATION_COUNT / total, retainedShare, 1);
    for (int index = 0; index <= classCount; index++) {
      counts.reads()[index] *= scale;
      counts.writes()[index] *= scale;
      counts.writeRateSums()[index] *= scale;
    }
  }

  void addGrantable(int gateway, int region, ScopeRecord scope, int readCount, int writeCount) {
    int index = getClassIndex(region, scope.isBusy());
    Counts counts = gateways.get(gateway);
    counts.reads()[index] += readCount;
    counts.writes()[index] += writeCount;
    counts.writeRateSums()[index] += readCount * scope.getWriteRate();
  }

  void addUngrantable(int gateway, int readCount, int writeCount) {
    gateways.get(gateway).reads()[classCount] += readCount;
    gateways.get(gateway).writes()[classCount] += writeCount;
  }

  /** Returns the classes that receive a noticeable share of the reads in {@code demand}. */
  List<ScopeClass> listClasses(Demand demand) {
    int gatewayCount = gateways.size();
    double[] readTotals = new double[gatewayCount];
    double[] writeTotals = new double[gatewayCount];
    for (int gateway = 0; gateway < gatewayCount; gateway++) {
      readTotals[gateway] = Math.max(1, sumValues(gateways.get(gateway).reads()));
      writeTotals[gateway] = Math.max(1, sumValues(gateways.get(gateway).writes()));
    }
    double minReadRate = MIN_SHARE * sumValues(demand.readRates());
    List<ScopeClass> classes = new ArrayList<>();
    for (int index = 0; index < classCount; index++) {
      double[] readShares = new double[gatewayCount];
      double[] writeShares = new double[gatewayCount];
      double readRate = 0;
      double writeRateSum = 0;
      for (int gateway = 0; gateway < gatewayCount; gateway++) {
        Counts counts = gateways.get(gateway);
        double scale = demand.readRates()[gateway] / readTotals[gateway];
        readShares[gateway] = counts.reads()[index] / readTotals[gateway];
        writeShares[gateway] = counts.writes()[index] / writeTotals[gateway];
        readRate += scale * counts.reads()[index];
        writeRateSum += scale * counts.writeRateSums()[index];
      }
      if (readRate > minReadRate) {
        classes.add(new ScopeClass(index / 2, readShares, writeShares, writeRateSum / readRate));
      }
    }
    return classes;
  }

  private static double sumValues(double[] values) {
    double sum = 0;
    for (double value : values) {
      sum += value;
    }
    return sum;
  }
}
