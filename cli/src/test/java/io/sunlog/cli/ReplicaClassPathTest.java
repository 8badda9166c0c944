package io.sunlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.tools.attach.VirtualMachine;
import io.sunlog.bench.cluster.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher on a directory of jars that are named as in the checkout and the tarball. */
@Timeout(300)
class ReplicaClassPathTest {
  private static final List<String> TOOLING_MODULES = List.of("bench", "checker", "simulator");

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws Exception {
    runCommand("cluster", "down", "--dir", "cluster");
  }

  @Test
  void replicasRunWithoutTheToolingAndWithTheClassArchive() throws Exception {
    writeJars();
    Files.writeString(directory.resolve("one.yaml"), "regions: {a: 1}");
    startConcurrentTrainings();

    String output =
        runCommand("cluster", "up", "--dir", "cluster", "--topology", "one.yaml", "--secure");
    assertThat(output).contains("let the browser trust cluster/credentials/client/browser-ca.crt");
    ClusterFile.Replica replica =
        ClusterFile.read(directory.resolve("cluster")).replicas().getFirst();
    String classPath = readClassPath(replica.pid());
    assertThat(classPath)
        .contains("sunlog-cli.jar")
        .doesNotContain(TOOLING_MODULES.stream().map(ReplicaClassPathTest::getJarName).toList());
    runCommand("cluster", "fault", "--dir", "cluster", "slow_disk", "a-1", "--extra-ms", "5");
    runCommand("event", "create", "gala", "--section", "floor:3", "--dir", "cluster");
    stopCluster();
    waitForTraining();

    ProcessBuilder serve = createLauncher("serve", "--config", "cluster/config/a-1.json");
    // With these options the JVM refuses a damaged archive, or one of another class path.
    serve.environment().put("SUNLOG_JAVA_OPTIONS", "-Xshare:on -XX:+VerifySharedSpaces -Xmx512m");
    Process process = serve.redirectOutput(directory.resolve("serve.log").toFile()).start();
    try {
      String events =
          runCommand(
              "event",
              "list",
              "--endpoints=" + replica.grpc(),
              "--timeout=60",
              "--ca-file=cluster/credentials/client/ca.crt",
              "--token-file=cluster/credentials/client/read.token");
      assertThat(events).contains("gala");
      assertThat(readClassPath(process.pid())).isEqualTo(classPath);
      assertThat(process.info().commandLine().orElseThrow()).contains("-XX:SharedArchiveFile=");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Each launcher finds no archive, as do replicas that start together on one machine. */
  private void startConcurrentTrainings() throws Exception {
    List<Process> launchers = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      launchers.add(createLauncher("cluster", "--help").redirectOutput(Redirect.DISCARD).start());
    }
    for (Process launcher : launchers) {
      assertThat(launcher.waitFor()).isZero();
    }
  }

  private void waitForTraining() throws InterruptedException {
    File jars = directory.resolve("lib").toFile();
    while (jars.list((_, name) -> name.endsWith(".jsa.tmp")).length > 0) {
      Thread.sleep(100);
    }
    assertThat(jars.list((_, name) -> name.startsWith("replica-")))
        .singleElement()
        .asString()
        .endsWith(".jsa");
  }

  private static String readClassPath(long pid) throws Exception {
    VirtualMachine jvm = VirtualMachine.attach(Long.toString(pid));
    try {
      return jvm.getSystemProperties().getProperty("java.class.path");
    } finally {
      jvm.detach();
    }
  }

  private String runCommand(String... arguments) throws Exception {
    Process process = createLauncher(arguments).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private ProcessBuilder createLauncher(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "bash",
                "-euc",
                "source \"$0\"; launch_sunlog \"$@\"",
                Path.of("../distribution/launcher.sh").toAbsolutePath().toString(),
                System.getProperty("java.home"),
                directory.resolve("lib").toString(),
                SunlogCommand.class.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
  }

  /** Copies the libraries, and packs the project's classes, which may be in directories or jars. */
  private void writeJars() throws IOException {
    Path jars = Files.createDirectory(directory.resolve("lib"));
    Map<String, Map<String, byte[]>> filesByJar = new TreeMap<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path path = Path.of(entry).toAbsolutePath();
      if (Files.isDirectory(path)) {
        readFiles(path, filesByJar);
      } else if (path.getFileName().toString().startsWith("sunlog-")) {
        try (FileSystem jar = FileSystems.newFileSystem(path)) {
          readFiles(jar.getPath("/"), filesByJar);
        }
      } else {
        Files.copy(path, jars.resolve(path.getFileName()));
      }
    }
    for (var jar : filesByJar.entrySet()) {
      try (var output = new JarOutputStream(Files.newOutputStream(jars.resolve(jar.getKey())))) {
        for (var file : jar.getValue().entrySet()) {
          output.putNextEntry(new JarEntry(file.getKey()));
          output.write(file.getValue());
        }
      }
    }
  }

  private static void readFiles(Path root, Map<String, Map<String, byte[]>> filesByJar)
      throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String name = root.relativize(file).toString();
        String jarName =
            TOOLING_MODULES.stream()
                .filter(module -> name.startsWith("io/sunlog/" + module + "/"))
                .map(ReplicaClassPathTest::getJarName)
                .findFirst()
                .orElse("sunlog-cli.jar");
        filesByJar
            .computeIfAbsent(jarName, _ -> new TreeMap<>())
            .put(name, Files.readAllBytes(file));
      }
    }
  }

  private static String getJarName(String module) {
    return "io.sunlog.sunlog-" + module + "-0.1.0.jar";
  }
}
