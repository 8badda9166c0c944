package io.sunlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.InventoryFactory;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** An inventory whose snapshots share one part of pseudorandom bytes, which a restore verifies. */
final class PaddedInventoryFactory implements StateMachineFactory {
  private static final int PAGE_BYTES = 100_000;

  private final Snapshot padding;

  PaddedInventoryFactory(long paddingBytes) {
    padding =
        output -> {
          output.writeLong(paddingBytes / PAGE_BYTES);
          for (long page = 0; page < paddingBytes / PAGE_BYTES; page++) {
            output.write(createPage(page));
          }
        };
  }

  @Override
  public StateMachine createEmpty() {
    return addPadding(new InventoryFactory().createEmpty());
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    for (long page = 0, pageCount = input.readLong(); page < pageCount; page++) {
      assertThat(Arrays.mismatch(input.readNBytes(PAGE_BYTES), createPage(page))).isNegative();
    }
    return addPadding(new InventoryFactory().restoreSnapshot(input));
  }

  private StateMachine addPadding(StateMachine inventory) {
    return (StateMachine)
        Proxy.newProxyInstance(
            StateMachine.class.getClassLoader(),
            new Class<?>[] {StateMachine.class},
            (_, method, arguments) -> {
              Object result = method.invoke(inventory, arguments);
              return result instanceof Snapshot state
                  ? Snapshot.concatenateParts(() -> listParts(state))
                  : result;
            });
  }

  private List<Snapshot> listParts(Snapshot state) {
    return Stream.concat(Stream.of(padding), state.getParts().stream()).toList();
  }

  private static byte[] createPage(long number) {
    byte[] page = new byte[PAGE_BYTES];
    new SplittableRandom(number).nextBytes(page);
    return page;
  }
}
