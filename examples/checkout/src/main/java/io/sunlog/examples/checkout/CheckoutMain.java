package io.sunlog.examples.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.function.Consumer;

/** The command line of {@link Checkout}. */
public final class CheckoutMain {
  private static final String USAGE =
      """
      usage: checkout ENDPOINTS DIRECTORY CHECKOUT_ID EVENT BUYER SEAT_COUNT CARD [--step]
      CHECKOUT_ID has letters, digits, _ and -. SEAT_COUNT is from 1 to 999.
      --step waits for Enter after each step.\
      """;

  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private CheckoutMain() {}

  public static void main(String[] arguments) throws IOException {
    boolean stepping = arguments.length == 8 && arguments[7].equals("--step");
    if (arguments.length != (stepping ? 8 : 7)
        || !arguments[2].matches("[\\w-]+")
        || !arguments[5].matches("[1-9]\\d{0,2}")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    try {
      requireDecodedArguments(arguments);
      runCheckout(arguments, stepping);
    } catch (SunlogException failure) {
      System.err.println("the checkout is incomplete; run it again: " + failure.getMessage());
      System.exit(1);
    } catch (IllegalArgumentException failure) {
      System.err.println(failure.getMessage());
      System.exit(2);
    }
  }

  private static void runCheckout(String[] arguments, boolean stepping) throws IOException {
    var store = new Store(Path.of(arguments[1], "checkouts"));
    var payments = new PaymentProvider(new Store(Path.of(arguments[1], "payments")));
    var cart =
        new Checkout.Cart(
            arguments[2],
            arguments[3],
            arguments[4],
            Integer.parseInt(arguments[5]),
            "",
            arguments[6]);
    Scanner input = new Scanner(System.in, UTF_8);
    Consumer<String> stepListener =
        line -> {
          System.out.println(line);
          if (stepping && input.hasNextLine()) {
            input.nextLine();
          }
        };
    try (SunlogClient client = SunlogClient.connect(createOptions(arguments[0]))) {
      Checkout checkout = new Checkout(client, store, payments, cart, stepListener);
      System.out.println("done " + checkout.completeCheckout());
    }
  }

  /** Java replaces undecodable bytes of an argument with U+FFFD, which would name another buyer. */
  static void requireDecodedArguments(String[] arguments) {
    for (String argument : arguments) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new IllegalArgumentException(
            "invalid argument: '" + argument + "' is not in the locale's character encoding");
      }
    }
  }

  static ClientOptions createOptions(String endpoints) throws IOException {
    ClientOptions options = new ClientOptions(List.of(endpoints.split(",", -1)));
    String caFile = System.getenv("SUNLOG_CA_FILE");
    String tokenFile = System.getenv("SUNLOG_TOKEN_FILE");
    return tokenFile == null
        ? options
        : options.setCredentials(
            Credentials.readFiles(caFile == null ? null : Path.of(caFile), Path.of(tokenFile)));
  }
}
