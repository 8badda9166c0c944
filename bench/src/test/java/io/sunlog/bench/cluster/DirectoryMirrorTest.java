package io.sunlog.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryMirrorTest {
  @TempDir Path source;
  @TempDir Path target;

  @Test
  void aLaterPassCopiesEveryKindOfChange() throws IOException {
    Files.createDirectory(source.resolve("log"));
    byte[] segment = new byte[1 << 20];
    Path segmentFile = Files.write(source.resolve("log/segment"), segment);
    FileTime recentTime = FileTime.from(Instant.now().plus(Duration.ofHours(1)));
    Files.setLastModifiedTime(segmentFile, recentTime);
    Files.setLastModifiedTime(
        Files.writeString(source.resolve("truncated"), "long"), FileTime.fromMillis(0));
    Files.writeString(source.resolve("old-name"), "renamed");
    DirectoryMirror mirror = new DirectoryMirror(source, target);
    mirror.copyChanges();

    // This write keeps the size and the modification time, as one within a clock tick does.
    segment[700_000] = 1;
    Files.setLastModifiedTime(Files.write(segmentFile, segment), recentTime);
    Files.writeString(source.resolve("truncated"), "l");
    Files.move(source.resolve("old-name"), source.resolve("new-name"));
    mirror.copyChanges();

    assertThat(target.resolve("log/segment")).hasBinaryContent(segment);
    assertThat(target.resolve("truncated")).hasContent("l");
    assertThat(target.resolve("new-name")).hasContent("renamed");
    assertThat(target.resolve("old-name")).doesNotExist();
  }
}
