package io.sunlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code distribution/launcher.sh} on a program that prints its argument. */
@Timeout(120)
class LauncherTest {
  @ParameterizedTest
  @ValueSource(strings = {"C", "not_INSTALLED.UTF-8"})
  void passesUtf8ArgumentsInAnAsciiLocale(String locale, @TempDir Path directory) throws Exception {
    Path program =
        Files.writeString(
            directory.resolve("Echo.java"),
            "void main(String[] arguments) { IO.print(arguments[0]); }");
    ProcessBuilder builder =
        new ProcessBuilder(
            "bash",
            "-c",
            "source ../distribution/launcher.sh; launch_sunlog \"$@\" $'Zo\\xc3\\xab'",
            "sunlog",
            System.getProperty("java.home"),
            directory.toString(),
            program.toString());
    builder.environment().put("LC_ALL", locale);

    Process process = builder.start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo("Zoë");
    assertThat(process.waitFor()).isZero();
  }
}
