package io.sunlog.yaml;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * A value in a YAML file that knows its position. Every accessor validates, and throws {@link
 * IllegalArgumentException} with a message of the form {@code file:line: key.path: problem}.
 *
 * <p>A file is UTF-8, or UTF-16 with a byte order mark, and is limited to one document of 3 MiB
 * with 50 levels of nesting.
 */
public final class YamlValue {
  private static final int MAX_QUOTED_LENGTH = 80;

  private final String source;
  private final String keyPath;
  private final int line;
  private final Node node;
  private final boolean secret;

  private YamlValue(String source, String keyPath, Node position, Node node, boolean secret) {
    this.secret = secret;
    this.source = source;
    this.keyPath = keyPath;
    this.line = position.getStartMark().getLine() + 1;
    this.node = node;
  }

  public static YamlValue read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + ": expected a YAML file, found a directory");
    }
    try (InputStream input = Files.newInputStream(file)) {
      return read(input, file.toString());
    }
  }

  /** Reads a file whose values no error message may quote. */
  public static YamlValue readSecrets(Path file) throws IOException {
    YamlValue root = read(file);
    return new YamlValue(root.source, root.keyPath, root.node, root.node, true);
  }

  /** Reads the root value. {@code source} names the input in error messages. */
  public static YamlValue read(InputStream input, String source) {
    Node root;
    try {
      root = new Yaml(new LoaderOptions()).compose(new UnicodeReader(input));
    } catch (MarkedYAMLException failure) {
      String context = failure.getContext() == null ? "" : failure.getContext() + ": ";
      throw new IllegalArgumentException(
          "%s:%d: invalid YAML: %s%s%s"
              .formatted(
                  source,
                  failure.getProblemMark().getLine() + 1,
                  context,
                  failure.getProblem(),
                  describeNoBreakSpace(failure.getProblemMark())),
          failure);
    } catch (YAMLException failure) {
      String problem =
          failure.getCause() instanceof CharacterCodingException
              ? "the encoding is neither UTF-8 nor UTF-16 with a byte order mark"
              : failure.getMessage();
      throw new IllegalArgumentException(source + ": invalid YAML: " + problem, failure);
    }
    if (root == null) {
      throw new IllegalArgumentException(source + ": the file is empty");
    }
    return new YamlValue(source, "", root, root, false);
  }

  /** Text that was pasted from a web page can have this character, which looks like a space. */
  private static String describeNoBreakSpace(Mark position) {
    return Arrays.stream(position.getBuffer()).anyMatch(codePoint -> codePoint == 0xA0)
        ? "; the text near it has a no-break space (U+00A0) where YAML may need a space"
        : "";
  }

  /** Returns an exception, for the caller to throw, that names this value's file, line and key. */
  public IllegalArgumentException createError(String problem) {
    return new IllegalArgumentException(
        source + ":" + line + ": " + (keyPath.isEmpty() ? "" : keyPath + ": ") + problem);
  }

  /** Runs {@code parser}, and adds this value's position to its IllegalArgumentException. */
  public <T> T attributeErrors(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException failure) {
      throw createError(String.valueOf(failure.getMessage()));
    }
  }

  public boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  public boolean isList() {
    return node instanceof SequenceNode;
  }

  /** Returns this mapping's entries in file order, and refuses duplicate keys. */
  public SequencedMap<String, YamlValue> asMap() {
    if (!(node instanceof MappingNode mapping)) {
      throw createTypeError("a mapping");
    }
    SequencedMap<String, YamlValue> entries = new LinkedHashMap<>();
    for (NodeTuple tuple : mapping.getValue()) {
      if (!(tuple.getKeyNode() instanceof ScalarNode key)) {
        throw createError("a key must be a scalar");
      }
      String childPath = keyPath.isEmpty() ? key.getValue() : keyPath + "." + key.getValue();
      YamlValue child = new YamlValue(source, childPath, key, tuple.getValueNode(), secret);
      YamlValue previous = entries.put(key.getValue(), child);
      if (previous != null) {
        throw child.createError("duplicate key, first given on line " + previous.line);
      }
    }
    return entries;
  }

  /** Refuses any key of this mapping that is not in {@code allowedKeys}, and returns this. */
  public YamlValue allowKeys(String... allowedKeys) {
    List<String> allowed = List.of(allowedKeys);
    for (Map.Entry<String, YamlValue> entry : asMap().entrySet()) {
      if (!allowed.contains(entry.getKey())) {
        throw entry.getValue().createError("unknown key; expected " + String.join(", ", allowed));
      }
    }
    return this;
  }

  /** Returns the value of a required key. */
  public YamlValue getValue(String key) {
    return findValue(key).orElseThrow(() -> createError("the key " + key + " is missing"));
  }

  /** Returns the value of an optional key. An explicit null is present; see {@link #isNull}. */
  public Optional<YamlValue> findValue(String key) {
    return Optional.ofNullable(asMap().get(key));
  }

  public List<YamlValue> asList() {
    if (!(node instanceof SequenceNode sequence)) {
      throw createTypeError("a list");
    }
    List<YamlValue> elements = new ArrayList<>();
    for (Node element : sequence.getValue()) {
      elements.add(
          new YamlValue(source, keyPath + "[" + elements.size() + "]", element, element, secret));
    }
    return elements;
  }

  public String asString() {
    return getScalar("a string");
  }

  /** Returns a string of 1 to {@code maxLength} characters. */
  public String asString(int maxLength) {
    String expected = "a string of 1 to " + maxLength + " characters";
    String text = getScalar(expected);
    if (text.isEmpty() || text.codePointCount(0, text.length()) > maxLength) {
      throw createTypeError(expected);
    }
    return text;
  }

  public boolean asBoolean() {
    String text = getScalar("true or false");
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw createTypeError("true or false");
    }
    return Boolean.parseBoolean(text);
  }

  public int asInt(int minimum, int maximum) {
    return (int) asLong(minimum, maximum);
  }

  public long asLong(long minimum, long maximum) {
    String expected = "an integer from " + minimum + " to " + maximum;
    long value;
    try {
      value = Long.parseLong(getScalar(expected).replace("_", ""));
    } catch (NumberFormatException _) {
      throw createTypeError(expected);
    }
    if (value < minimum || value > maximum) {
      throw createTypeError(expected);
    }
    return value;
  }

  /** Returns a finite number. Both bounds are finite and inclusive. */
  public double asDouble(double minimum, double maximum) {
    String expected = "a number from " + formatBound(minimum) + " to " + formatBound(maximum);
    double value;
    try {
      value = new BigDecimal(getScalar(expected).replace("_", "")).doubleValue();
    } catch (NumberFormatException _) {
      throw createTypeError(expected);
    }
    if (value < minimum || value > maximum) {
      throw createTypeError(expected);
    }
    return value;
  }

  private static String formatBound(double bound) {
    return bound == (long) bound ? Long.toString((long) bound) : Double.toString(bound);
  }

  private static String quoteText(String text) {
    return text.length() <= MAX_QUOTED_LENGTH
        ? "'" + text + "'"
        : "'" + text.substring(0, MAX_QUOTED_LENGTH) + "...'";
  }

  private String getScalar(String expected) {
    if (node instanceof ScalarNode scalar && !isNull()) {
      return scalar.getValue();
    }
    throw createTypeError(expected);
  }

  /** Returns an exception that also quotes this value, and says what was {@code expected}. */
  public IllegalArgumentException createTypeError(String expected) {
    String found =
        switch (node) {
          case ScalarNode _ when isNull() -> "no value";
          case ScalarNode scalar -> secret ? "another value" : quoteText(scalar.getValue());
          case SequenceNode _ -> "a list";
          default -> "a mapping";
        };
    return createError("expected " + expected + ", found " + found);
  }
}
