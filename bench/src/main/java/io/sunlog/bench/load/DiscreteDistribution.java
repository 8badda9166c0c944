package io.sunlog.bench.load;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws an index with a probability proportional to its weight. Immutable. */
final class DiscreteDistribution {
  private final double[] cumulativeWeights;

  /** For each of equal parts of the total weight, the index at which a search starts. */
  private final int[] startIndexes;

  DiscreteDistribution(double[] weights) {
    cumulativeWeights = weights.clone();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    startIndexes = new int[2 * Integer.highestOneBit(weights.length)];
    for (int part = 1; part < startIndexes.length; part++) {
      startIndexes[part] = findIndex(startIndexes[part - 1], (double) part / startIndexes.length);
    }
  }

  /** Returns the distribution in which index i has weight 1 / (i + 1)^exponent. */
  static DiscreteDistribution createZipf(int size, double exponent) {
    return new DiscreteDistribution(
        IntStream.rangeClosed(1, size).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray());
  }

  int drawIndex(SplittableRandom random) {
    double fraction = random.nextDouble();
    return findIndex(startIndexes[(int) (fraction * startIndexes.length)], fraction);
  }

  private int findIndex(int startIndex, double fraction) {
    int lastIndex = cumulativeWeights.length - 1;
    double value = fraction * cumulativeWeights[lastIndex];
    int index = startIndex;
    while (index < lastIndex && value >= cumulativeWeights[index]) {
      index++;
    }
    return index;
  }
}
