package io.sunlog.examples.checkout;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(value = "isInstalledOrRequired", disabledReason = "run npm ci in examples/checkout-js")
class JavaScriptCheckoutTest extends CheckoutContract {
  private static final Path SOURCE_DIRECTORY = Path.of("../checkout-js");

  static boolean isInstalledOrRequired() {
    return Files.isDirectory(SOURCE_DIRECTORY.resolve("node_modules"))
        || System.getenv("SUNLOG_REQUIRE_PROGRAMS") != null;
  }

  @Override
  List<String> getCommand() {
    return List.of("node", SOURCE_DIRECTORY.resolve("main.js").toString());
  }
}
