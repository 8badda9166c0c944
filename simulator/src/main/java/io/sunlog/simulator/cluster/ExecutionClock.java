package io.sunlog.simulator.cluster;

import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.ToLongFunction;

/** The sum of the simulated durations of the commands and queries that one machine has executed. */
final class ExecutionClock {
  private long nanos;

  long getNanos() {
    return nanos;
  }

  /**
   * Returns a factory whose state machines add {@code commandNanos} of each command, and {@code
   * queryNanos} of each query, to this clock.
   */
  StateMachineFactory wrapFactory(
      StateMachineFactory factory, ToLongFunction<byte[]> commandNanos, long queryNanos) {
    return new StateMachineFactory() {
      @Override
      public StateMachine createEmpty() {
        return wrapStateMachine(factory.createEmpty(), commandNanos, queryNanos);
      }

      @Override
      public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
        return wrapStateMachine(factory.restoreSnapshot(input), commandNanos, queryNanos);
      }
    };
  }

  private StateMachine wrapStateMachine(
      StateMachine target, ToLongFunction<byte[]> commandNanos, long queryNanos) {
    return (StateMachine)
        Proxy.newProxyInstance(
            StateMachine.class.getClassLoader(),
            new Class<?>[] {StateMachine.class},
            (_, method, arguments) -> {
              if (method.getName().equals("apply")) {
                nanos += commandNanos.applyAsLong((byte[]) arguments[2]);
              } else if (method.getName().equals("executeQuery")) {
                nanos += queryNanos;
              }
              try {
                return method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
