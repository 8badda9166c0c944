package io.sunlog.examples.checkout;

import java.nio.file.Path;
import java.util.List;

class JavaCheckoutTest extends CheckoutContract {
  @Override
  String formatEndpoints(String silentEndpoints) {
    return silentEndpoints + server.endpoint();
  }

  @Override
  List<String> getCommand() {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-cp",
        System.getProperty("java.class.path"),
        CheckoutMain.class.getName());
  }
}
