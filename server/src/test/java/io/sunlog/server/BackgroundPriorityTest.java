package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BackgroundPriorityTest {
  private static final int MAX_NICE_VALUE = 19;

  @Test
  void lowersOnlyTheNamedThreadsAndOnlyOnce() throws Exception {
    try (ExecutorService background =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("lowered-thread").factory())) {
      int initialValue = background.submit(BackgroundPriorityTest::readNiceValue).get();

      BackgroundPriority priority = new BackgroundPriority(Map.of("lowered", 3));
      priority.lowerPriorities();
      priority.lowerPriorities();

      assertThat(background.submit(BackgroundPriorityTest::readNiceValue).get())
          .isEqualTo(Math.min(initialValue + 3, MAX_NICE_VALUE));
      assertThat(readNiceValue()).isEqualTo(initialValue);
    }
  }

  private static int readNiceValue() throws IOException {
    String statistics = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(statistics.substring(statistics.lastIndexOf(')')).split(" ", -1)[17]);
  }
}
