package io.sunlog.bench.load;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws an index with a probability proportional to its weight. Immutable. */
final class DiscreteDistribution {
  private final double[] cumulativeWeights;

  DiscreteDistribution(double[] weights) {
    cumulativeWeights = weights.clone();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  /** Returns the distribution in which index i has weight 1 / (i + 1)^exponent. */
  static DiscreteDistribution createZipf(int size, double exponent) {
    return new DiscreteDistribution(
        IntStream.rangeClosed(1, size).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray());
  }

  int drawIndex(SplittableRandom random) {
    int low = 0;
    int high = cumulativeWeights.length - 1;
    double value = random.nextDouble() * cumulativeWeights[high];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (value < cumulativeWeights[middle]) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
