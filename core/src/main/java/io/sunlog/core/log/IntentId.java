package io.sunlog.core.log;

/**
 * Names a command that a lease holder has registered.
 *
 * @param grant the position of the grant's entry
 * @param number counts from 1 under each grant; 0 asks the holder to register the command
 */
public record IntentId(LogPosition grant, long number) {
  public static final long UNREGISTERED = 0;
}
