package io.sunlog.controller;

/** Exponential smoothing. {@link StrictMath} keeps a seeded run identical on every platform. */
final class Smoothing {
  private Smoothing() {}

  /** Returns {@code value} after it has approached {@code sample} for {@code elapsed}. */
  static double smoothValue(double value, double sample, double elapsed, double timeConstant) {
    return sample + (value - sample) * StrictMath.exp(-elapsed / timeConstant);
  }
}
