package io.sunlog.simulator.scenario;

import io.sunlog.inventory.InventoryFactory;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** The inventory without its {@code moveCommand}, which only an earlier release's tail needs. */
final class UnmovableInventory {
  private UnmovableInventory() {}

  static StateMachineFactory createFactory() {
    return wrapTarget(StateMachineFactory.class, new InventoryFactory());
  }

  private static <T> T wrapTarget(Class<T> type, T target) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("moveCommand")) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          Object result = method.invoke(target, arguments);
          return result instanceof StateMachine machine
              ? wrapTarget(StateMachine.class, machine)
              : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
