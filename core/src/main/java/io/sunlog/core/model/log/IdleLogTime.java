package io.sunlog.core.model.log;

/** A log time that had passed while the log ended at {@code lastPosition}. */
public record IdleLogTime(LogPosition lastPosition, long logTimeMillis) {}
