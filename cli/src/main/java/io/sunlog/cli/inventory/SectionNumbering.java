package io.sunlog.cli.inventory;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** What the rows of a manifest's section show of the step between adjacent seats' numbers. */
final class SectionNumbering {
  private final Set<String> consecutiveSeries = new HashSet<>();
  private final Set<String> alternateSeries = new HashSet<>();
  private final Optional<Integer> defaultStep;

  /** {@code defaultStep} applies where the rows leave the step open. */
  SectionNumbering(Optional<Integer> defaultStep) {
    this.defaultStep = defaultStep;
  }

  void recordConsecutiveNumbers(String series) {
    consecutiveSeries.add(series);
  }

  void recordAlternateNumbers(String series) {
    alternateSeries.add(series);
  }

  /**
   * Returns the step of two seats whose numbers differ by 2. Consecutive numbers in another row do
   * not prove a step of 1, as one section can have both kinds of row.
   */
  Optional<Integer> findStep(String series) {
    return alternateSeries.contains(series) && !consecutiveSeries.contains(series)
        ? Optional.of(2)
        : defaultStep;
  }
}
