package io.sunlog.simulator.fuzz;

import java.io.IOException;
import java.util.List;

/** A parser with the checks of its results. */
public interface FuzzTarget {
  /** Returns well-formed inputs, from which the fuzzer starts. */
  List<byte[]> createSeeds() throws IOException;

  /**
   * Returns whether the parser accepted {@code input}, or false if it rejected it as documented.
   * Any exception is a finding.
   */
  boolean testInput(byte[] input) throws IOException;
}
