package io.sunlog.core.model.log;

/**
 * Names a batch that a lease holder has registered.
 *
 * @param grant the position of the grant's entry
 * @param number that of the batch's last command. Commands count from 1 under each grant; 0 asks
 *     the holder to register the batch
 */
public record IntentId(LogPosition grant, long number) {
  public static final long UNREGISTERED = 0;
}
