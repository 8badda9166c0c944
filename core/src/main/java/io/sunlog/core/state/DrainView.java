package io.sunlog.core.state;

/** The progress of the {@link Drain}. */
public sealed interface DrainView permits Drain {
  boolean isStarted();

  /** The last responsibility is followed by the time in which peers' proposals can still arrive. */
  Drain.Phase getPhase();
}
