package io.sunlog.bench.relay;

import io.sunlog.bench.relay.ControlProtocol.Request;
import io.sunlog.bench.relay.ControlProtocol.Response;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The relay process. Its one argument is a JSON file that holds a {@link RelayConfiguration}. */
public final class RelayMain {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayMain.class);

  private RelayMain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("relay: expected one argument, the configuration file");
      System.exit(2);
    }
    try {
      runRelay(ControlProtocol.MAPPER.readValue(new File(arguments[0]), RelayConfiguration.class));
    } catch (IOException failure) {
      System.err.println("relay: " + failure.getMessage());
      System.exit(1);
    }
  }

  private static void runRelay(RelayConfiguration configuration) throws IOException {
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (DelayRelay relay = new DelayRelay(threadCount);
        ServerSocket controlSocket = new ServerSocket()) {
      for (RelayConfiguration.Route route : configuration.routes()) {
        relay.addRoute(route, configuration.jitterPercent());
      }
      // The control port opens last, so an answer on it means that all routes are served.
      controlSocket.setReuseAddress(true);
      controlSocket.bind(new InetSocketAddress(DelayRelay.HOST, configuration.controlPort()));
      LOGGER.info("Serving {} routes on {} threads", configuration.routes().size(), threadCount);
      while (!controlSocket.isClosed()) {
        try (Socket socket = controlSocket.accept()) {
          socket.setSoTimeout(ControlProtocol.TIMEOUT_MS / 5);
          byte[] request = socket.getInputStream().readNBytes(ControlProtocol.MAX_MESSAGE_BYTES);
          Response response = handleRequest(relay, request);
          socket.getOutputStream().write(ControlProtocol.MAPPER.writeValueAsBytes(response));
        } catch (IOException failure) {
          LOGGER.warn("A control connection failed: {}", failure.toString());
        }
      }
    }
  }

  private static Response handleRequest(DelayRelay relay, byte[] bytes) {
    try {
      Request request = ControlProtocol.MAPPER.readValue(bytes, Request.class);
      RelayConfiguration.requireVersion(request.version());
      switch (request.operation()) {
        case ADD_FAULT -> {
          return new Response(null, relay.addFault(request.impairments()), null);
        }
        case ADD_CAPS -> {
          return new Response(null, relay.addCaps(request.caps()), null);
        }
        case GET_STATISTICS -> {
          return new Response(null, 0, relay.getStatistics());
        }
        case REMOVE_FAULT -> relay.removeFault(request.faultId());
        case REMOVE_ALL_FAULTS -> relay.removeAllFaults();
        case RESET_STATISTICS -> relay.resetStatistics();
      }
      return new Response(null, 0, null);
    } catch (IOException | RuntimeException failure) {
      return new Response(failure.toString(), 0, null);
    }
  }
}
