package io.sunlog.simulator.campaign;

import io.sunlog.core.model.support.ReplicaSets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Random choices for one part of a run. */
record RandomChoices(SplittableRandom random) {
  RandomChoices split() {
    return new RandomChoices(random.split());
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  int drawIndex(int count) {
    return random.nextInt(count);
  }

  /** Both bounds are inclusive. */
  int drawInteger(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  /** Gives each order of magnitude between the positive bounds the same probability. */
  int drawLogUniform(int minimum, int maximum) {
    return (int)
        Math.round(minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  Duration drawDuration(int minimumMillis, int maximumMillis) {
    return Duration.ofNanos(1000L * drawLogUniform(1000 * minimumMillis, 1000 * maximumMillis));
  }

  int drawReplicaSet(int replicaCount, double probability) {
    return IntStream.range(0, replicaCount)
        .filter(_ -> drawBoolean(probability))
        .map(ReplicaSets::of)
        .sum();
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(drawIndex(elements.size()));
  }
}
