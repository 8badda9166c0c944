package io.sunlog.core.manual;

import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.util.JavacTask;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/**
 * Generates docs/internals/constants.md from the values of the core's constants. The rows are
 * sorted by name, so the page does not depend on the layout of the sources.
 */
final class ConstantsPage {
  static final String UPDATE_COMMAND =
      "mvn -q -Dquick -pl core -am test -Dtest=ConstantsPageTest -Dconstants.update=true";

  private static final String HEADER =
      """
      # Tuning constants

      The timeouts, thresholds and sizes of the [protocol](../protocol.md), by class of `core`, whose Javadoc has the reasons. They are compiled in: [configuration](../operations/configuration.md) has what an operator can set, and [architecture](architecture.md#bounds) the memory bounds.
      This page is generated, and a test fails unless it is current:

          %s

      | Class | Constants |
      |---|---|
      """
          .formatted(UPDATE_COMMAND);

  private static final String BASE_PACKAGE = "io.sunlog.core";

  /** Packages of formats and data structures, in which only a duration is a tuning constant. */
  private static final Pattern FORMAT_PACKAGE =
      Pattern.compile("legacy|model\\..*|execution\\.(session|machine)|state\\.durable");

  /** Names of sentinels and unit conversions. A value that is not positive is a sentinel too. */
  private static final Pattern OMITTED_NAME =
      Pattern.compile("(NO|NOT|UNKNOWN|NONE|NEVER)(_.*)?|NANOS_PER_SECOND");

  private final Elements elements;

  /** The formatted values by qualified class name, and then by constant name. */
  private final Map<String, Map<String, String>> rows = new TreeMap<>();

  private ConstantsPage(Elements elements) {
    this.elements = elements;
  }

  /** Returns the page for the Java sources below {@code sourceDirectory}. */
  static String generatePage(Path sourceDirectory) throws IOException {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    try (StandardJavaFileManager files =
            compiler.getStandardFileManager(null, Locale.ROOT, StandardCharsets.UTF_8);
        Stream<Path> paths = Files.walk(sourceDirectory)) {
      List<Path> sources = paths.filter(path -> path.toString().endsWith(".java")).toList();
      JavacTask task =
          (JavacTask)
              compiler.getTask(
                  null,
                  files,
                  null,
                  List.of("-proc:none"),
                  null,
                  files.getJavaFileObjectsFromPaths(sources));
      ConstantsPage page = new ConstantsPage(task.getElements());
      for (CompilationUnitTree unit : task.parse()) {
        page.addUnit(unit);
      }
      return page.formatPage();
    }
  }

  private void addUnit(CompilationUnitTree unit) {
    String packageName = unit.getPackageName().toString();
    String fileName = Path.of(unit.getSourceFile().getName()).getFileName().toString();
    TypeElement type = elements.getTypeElement(packageName + "." + fileName.replace(".java", ""));
    if (type != null) {
      addType(packageName.replace(BASE_PACKAGE + ".", ""), type);
    }
  }

  private void addType(String packageName, TypeElement type) {
    String className = type.getQualifiedName().toString().replace(BASE_PACKAGE + ".", "");
    for (VariableElement field : ElementFilter.fieldsIn(type.getEnclosedElements())) {
      String name = field.getSimpleName().toString();
      if (field.getModifiers().contains(Modifier.STATIC)
          && field.getConstantValue() instanceof Number value
          && value.doubleValue() > 0
          && !OMITTED_NAME.matcher(name).matches()
          && (isDuration(name) || !FORMAT_PACKAGE.matcher(packageName).matches())) {
        rows.computeIfAbsent(className, _ -> new TreeMap<>()).put(name, formatValue(name, value));
      }
    }
    for (TypeElement nested : ElementFilter.typesIn(type.getEnclosedElements())) {
      addType(packageName, nested);
    }
  }

  private String formatPage() {
    StringBuilder page = new StringBuilder(HEADER);
    rows.forEach(
        (className, valuesByName) -> {
          StringJoiner row = new StringJoiner("; ", "| `" + className + "` | ", " |\n");
          valuesByName.forEach((name, value) -> row.add("`" + name + "` " + value));
          page.append(row);
        });
    return page.toString();
  }

  private static boolean isDuration(String name) {
    return name.contains("NANOS") || name.endsWith("_MICROS") || name.endsWith("_MILLIS");
  }

  private static String formatValue(String name, Number value) {
    BigDecimal number = new BigDecimal(value.toString());
    if (isDuration(name)) {
      int digitCount = name.contains("NANOS") ? 0 : name.endsWith("_MICROS") ? 3 : 6;
      return formatWithUnit(number.movePointRight(digitCount), 1000, "ns", "µs", "ms", "s");
    }
    if (name.endsWith("_BYTES") || name.endsWith("_BYTES_PER_SECOND")) {
      return formatWithUnit(number, 1024, "B", "KiB", "MiB", "GiB");
    }
    return formatNumber(number);
  }

  private static String formatWithUnit(BigDecimal number, int step, String... units) {
    BigDecimal divisor = BigDecimal.valueOf(step);
    BigDecimal scaled = number;
    int unit = 0;
    for (; unit < units.length - 1 && scaled.compareTo(divisor) >= 0; unit++) {
      scaled = scaled.divide(divisor, MathContext.DECIMAL64);
    }
    return formatNumber(scaled) + " " + units[unit];
  }

  private static String formatNumber(BigDecimal number) {
    return new DecimalFormat("#,##0.######", DecimalFormatSymbols.getInstance(Locale.ROOT))
        .format(number);
  }
}
