package io.sunlog.bench.relay;

import io.sunlog.bench.relay.ControlProtocol.Operation;
import io.sunlog.bench.relay.ControlProtocol.Request;
import io.sunlog.bench.relay.ControlProtocol.Response;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.List;
import java.util.Objects;

/** Controls a relay process through its control port. */
public final class RelayClient {
  private final int controlPort;

  public RelayClient(int controlPort) {
    this.controlPort = controlPort;
  }

  /** Applies a fault on top of those in force, and returns its id. */
  public long addFault(List<Impairment> impairments) throws IOException {
    return sendRequest(Operation.ADD_FAULT, 0, impairments, List.of()).faultId();
  }

  /** Applies the caps as one fault on top of those in force, and returns its id. */
  public long addCaps(List<BandwidthCap> caps) throws IOException {
    return sendRequest(Operation.ADD_CAPS, 0, List.of(), caps).faultId();
  }

  public void removeFault(long faultId) throws IOException {
    sendRequest(Operation.REMOVE_FAULT, faultId);
  }

  public void removeAllFaults() throws IOException {
    sendRequest(Operation.REMOVE_ALL_FAULTS, 0);
  }

  public RelayStatistics getStatistics() throws IOException {
    return Objects.requireNonNull(sendRequest(Operation.GET_STATISTICS, 0).statistics());
  }

  public void resetStatistics() throws IOException {
    sendRequest(Operation.RESET_STATISTICS, 0);
  }

  private Response sendRequest(Operation operation, long faultId) throws IOException {
    return sendRequest(operation, faultId, List.of(), List.of());
  }

  private Response sendRequest(
      Operation operation, long faultId, List<Impairment> impairments, List<BandwidthCap> caps)
      throws IOException {
    Request request =
        new Request(RelayConfiguration.VERSION, operation, faultId, impairments, caps);
    Response response;
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.setSoTimeout(ControlProtocol.TIMEOUT_MS);
      socket.connect(
          new InetSocketAddress(DelayRelay.HOST, controlPort), ControlProtocol.TIMEOUT_MS);
      socket.getOutputStream().write(ControlProtocol.MAPPER.writeValueAsBytes(request));
      socket.shutdownOutput();
      byte[] bytes = socket.getInputStream().readNBytes(ControlProtocol.MAX_MESSAGE_BYTES);
      response = ControlProtocol.MAPPER.readValue(bytes, Response.class);
    } catch (IOException failure) {
      throw new IOException(
          "the relay does not answer on port " + controlPort + ": " + failure.getMessage(),
          failure);
    }
    if (response.error() != null) {
      throw new IOException("the relay refused " + operation + ": " + response.error());
    }
    return response;
  }
}
