package io.sunlog.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.DiskMark;
import io.sunlog.core.state.Metadata;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class PromiseDetectorTest {
  private final Metadata metadata = new Metadata(null, 9);

  PromiseDetectorTest() {
    metadata.setStartMark(DiskMark.NONE);
  }

  @Test
  void flaggedDirectoryPromisesOnlyWithANewUnanimousVote() throws ReflectiveOperationException {
    metadata.raiseTerm(1);
    metadata.recordUnanimousVote();
    PromiseDetector detector = new PromiseDetector(encodeMetadata());
    metadata.raiseTerm(2);
    assertThat(detector.permitsPromise(createWrite())).isFalse();

    metadata.recordUnanimousVote();

    assertThat(detector.permitsPromise(createWrite())).isTrue();
  }

  @Test
  void rejoinedDirectoryPromisesUnlessItIsAnUnpromotedCopy() throws ReflectiveOperationException {
    PromiseDetector detector = new PromiseDetector(null);
    metadata.recordRejoin(new LogPosition(1, 1));
    assertThat(detector.permitsPromise(createWrite())).isTrue();

    metadata.recordCopy();
    assertThat(detector.permitsPromise(createWrite())).isFalse();

    metadata.setStartMark(null);
    assertThat(detector.permitsPromise(createWrite())).isTrue();
  }

  private DiskRequest.Write createWrite() throws ReflectiveOperationException {
    return new DiskRequest.Write(
        1, encodeMetadata(), null, DiskRequest.Write.NO_TRUNCATION, List.of());
  }

  private byte[] encodeMetadata() throws ReflectiveOperationException {
    Method takeChanges = Metadata.class.getDeclaredMethod("takeChanges");
    takeChanges.setAccessible(true);
    return (byte[]) Objects.requireNonNull(takeChanges.invoke(metadata));
  }
}
