package io.sunlog.core.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the relative links and anchors of README.md, CHANGELOG.md and docs/. */
class ManualLinksTest {
  private static final Path ROOT = Path.of("..");

  private final Map<Path, Page> pages = new HashMap<>();

  @Test
  void relativeLinksAndAnchorsResolve() throws IOException {
    List<Path> files =
        new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
    try (Stream<Path> paths = Files.walk(ROOT.resolve("docs"))) {
      paths.filter(ManualLinksTest::isMarkdown).sorted().forEach(files::add);
    }

    List<String> brokenLinks = new ArrayList<>();
    for (Path file : files) {
      for (String destination : findBrokenLinks(file)) {
        brokenLinks.add(ROOT.relativize(file) + " links to " + destination);
      }
    }

    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void missingFilesAndAnchorsAreReported(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("page.md");
    Files.writeString(
        file,
        """
        # Operators' `w` changes
        ## Limits
        ## Limits
        [a](#operators-w-changes) [b](page.md#limits-1) [c](https://example.org/#x) `[d](code.md)`

        | [e](#limits-2) | [f](absent.md) | ![g](absent.png) |
        """);

    assertThat(findBrokenLinks(file)).containsExactly("#limits-2", "absent.md", "absent.png");
  }

  private List<String> findBrokenLinks(Path file) throws IOException {
    List<String> broken = new ArrayList<>();
    for (String destination : readPage(file).destinations) {
      URI uri = URI.create(destination);
      if (uri.isAbsolute()) {
        continue;
      }
      Path target = uri.getPath().isEmpty() ? file : file.resolveSibling(uri.getPath());
      if (!Files.exists(target)
          || (uri.getFragment() != null
              && isMarkdown(target)
              && !readPage(target).anchors.contains(uri.getFragment()))) {
        broken.add(destination);
      }
    }
    return broken;
  }

  private Page readPage(Path file) throws IOException {
    Page page = pages.get(file);
    if (page == null) {
      page = new Page();
      Parser.builder().build().parse(Files.readString(file)).accept(page);
      pages.put(file, page);
    }
    return page;
  }

  private static boolean isMarkdown(Path file) {
    return file.toString().endsWith(".md");
  }

  /** A page's link destinations, and the anchors that GitHub derives from its headings. */
  private static final class Page extends AbstractVisitor {
    final List<String> destinations = new ArrayList<>();
    final Set<String> anchors = new HashSet<>();
    private final StringBuilder text = new StringBuilder();

    @Override
    public void visit(Heading heading) {
      text.setLength(0);
      visitChildren(heading);
      String base =
          text.toString().toLowerCase(Locale.ROOT).replaceAll("(?U)[^\\w -]", "").replace(' ', '-');
      String anchor = base;
      for (int suffix = 1; !anchors.add(anchor); suffix++) {
        anchor = base + "-" + suffix;
      }
    }

    @Override
    public void visit(Text node) {
      text.append(node.getLiteral());
    }

    @Override
    public void visit(Code code) {
      text.append(code.getLiteral());
    }

    @Override
    public void visit(Link link) {
      destinations.add(link.getDestination());
      visitChildren(link);
    }

    @Override
    public void visit(Image image) {
      destinations.add(image.getDestination());
    }
  }
}
