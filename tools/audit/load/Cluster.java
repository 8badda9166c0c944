import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A local cluster, driven through the {@code sunlog} command in the working directory. */
final class Cluster implements AutoCloseable {
  /** A replica or a gateway, with addresses that bypass the delay relay. */
  record Member(String id, String region, String grpc, String http) {}

  private static final List<String> LAUNCHER =
      List.of("taskset", "-c", System.getProperty("clusterCores"), "./sunlog");

  final Path directory;
  final List<Member> replicas;
  final List<Member> gateways;

  Cluster(Path directory, int basePort, List<String> options) {
    this.directory = directory;
    runCommand(
        List.of("cluster", "up", "--dir", directory.toString(), "--base-port", "" + basePort),
        options);
    JsonNode description = readJson("cluster.json");
    replicas = listMembers(description.path("replicas"));
    gateways = listMembers(description.path("gateways"));
  }

  List<String> listRegions() {
    return replicas.stream().map(Member::region).distinct().toList();
  }

  List<String> listReplicaIds() {
    return replicas.stream().map(Member::id).toList();
  }

  /** Returns every replica's gRPC address as a region sees it, which its gateway also uses. */
  List<String> listEndpoints(String region) {
    List<String> endpoints = new ArrayList<>();
    readJson("config/" + region + "-gateway-1.json")
        .path("replicas")
        .forEach(endpoint -> endpoints.add(endpoint.asText()));
    return endpoints;
  }

  /** Runs {@code cluster fault} with the words of {@code fault}, and returns the targets' ids. */
  List<String> injectFault(String fault) {
    String output =
        runCommand(
            List.of("cluster", "fault", "--dir", directory.toString()), List.of(fault.split(" ")));
    System.out.println(Clock.formatTime(Clock.readNanos()) + " " + fault + ": " + output);
    return Stream.of(output.split("\\s+")).filter(listReplicaIds()::contains).toList();
  }

  /** Starts {@code backup --follow}. */
  Process startArchiver(Path archive) {
    try {
      return new ProcessBuilder(
              "./sunlog",
              "backup",
              archive.toString(),
              "--follow",
              "--base-interval",
              "2m",
              "--dir",
              directory.toString())
          .redirectErrorStream(true)
          .redirectOutput(
              ProcessBuilder.Redirect.appendTo(directory.resolve("logs/archive.log").toFile()))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    runCommand(List.of("cluster", "down"), List.of("--dir", directory.toString()));
  }

  static String runCommand(List<String> arguments, List<String> options) {
    List<String> command = Stream.of(LAUNCHER, arguments, options).flatMap(List::stream).toList();
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0) {
        throw new IllegalStateException(command + " exited with " + exitCode + ": " + output);
      }
      return output.strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode readJson(String fileName) {
    try {
      return new ObjectMapper().readTree(directory.resolve(fileName).toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Member> listMembers(JsonNode nodes) {
    List<Member> members = new ArrayList<>();
    for (JsonNode node : nodes) {
      members.add(
          new Member(
              node.path("id").asText(),
              node.path("region").asText(),
              node.path("grpc").asText(),
              node.path("http").asText().replace("http://", "")));
    }
    return members;
  }
}
