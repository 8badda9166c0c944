package io.sunlog.server;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.sunlog.core.host.Limits;
import io.sunlog.core.quorum.Membership;
import io.sunlog.node.NodeConfiguration;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The configuration of one server: its replica, and where it accepts clients. */
public record ServerConfiguration(
    NodeConfiguration node, InetSocketAddress grpcAddress, InetSocketAddress httpAddress) {
  private static final int MAX_FILE_BYTES = 1 << 20;

  /**
   * Reads a YAML or JSON file. A relative {@code data_directory} is relative to the file.
   *
   * @throws IllegalArgumentException naming the file, and the key and value that are invalid
   */
  public static ServerConfiguration load(Path file) throws IOException {
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_FILE_BYTES + 1);
    } catch (NoSuchFileException e) {
      throw new IOException("the configuration file " + file + " does not exist", e);
    } catch (IOException e) {
      throw new IOException("cannot read the configuration file " + file + ": " + e, e);
    }
    try {
      return parseDocument(new ConfigurationNode("", parseYaml(bytes)), file.toAbsolutePath());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static JsonNode parseYaml(byte[] bytes) throws IOException {
    if (bytes.length > MAX_FILE_BYTES) {
      throw new IllegalArgumentException("the file is larger than " + MAX_FILE_BYTES + " bytes");
    }
    ObjectMapper mapper =
        YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
    try {
      return mapper.readTree(bytes);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "not valid YAML in UTF-8: " + e.getOriginalMessage().replaceAll("\\s+", " "), e);
    }
  }

  private static ServerConfiguration parseDocument(ConfigurationNode root, Path file) {
    root.checkKeys("cluster_id", "replica_id", "data_directory", "listen", "replicas", "settings");
    List<Membership.Member> members = new ArrayList<>();
    List<InetSocketAddress> peerAddresses = new ArrayList<>();
    for (ConfigurationNode replica : root.getChild("replicas").getElements()) {
      replica.checkKeys("id", "region", "peer");
      members.add(
          new Membership.Member(
              replica.getChild("id").getText(), replica.getChild("region").getText()));
      peerAddresses.add(replica.getChild("peer").getAddress());
    }
    Membership membership = new Membership(members);
    int self = membership.findReplica(root.getChild("replica_id").getText());
    if (self == Membership.NO_REPLICA) {
      throw root.getChild("replica_id").createException("the id of one of replicas");
    }
    String clusterId = root.getChild("cluster_id").getText();
    if (clusterId.codePointCount(0, clusterId.length()) > NodeConfiguration.MAX_CLUSTER_ID_LENGTH) {
      throw root.getChild("cluster_id")
          .createException("at most " + NodeConfiguration.MAX_CLUSTER_ID_LENGTH + " characters");
    }
    Settings settings = Settings.parse(readSettings(root.getChild("settings")), members);
    ConfigurationNode listen = root.getChild("listen").checkKeys("peer", "grpc", "http");
    NodeConfiguration node =
        new NodeConfiguration(
            clusterId,
            membership,
            self,
            file.resolveSibling(root.getChild("data_directory").getText()),
            listen.getChild("peer").resolveAddress(),
            peerAddresses,
            settings.policy(),
            settings.feedRetentionBytes(),
            settings.feedRetentionAge(),
            Limits.DEFAULT);
    return new ServerConfiguration(
        node, listen.getChild("grpc").resolveAddress(), listen.getChild("http").resolveAddress());
  }

  private static Map<String, String> readSettings(ConfigurationNode settings) {
    Map<String, String> values = new LinkedHashMap<>();
    if (!settings.isAbsent()) {
      settings.getKeys().forEach(key -> values.put(key, settings.getChild(key).getScalar()));
    }
    return values;
  }
}
