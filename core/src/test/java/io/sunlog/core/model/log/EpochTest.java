package io.sunlog.core.model.log;

import static io.sunlog.core.model.log.Epoch.Relation.ANCESTOR;
import static io.sunlog.core.model.log.Epoch.Relation.DESCENDANT;
import static io.sunlog.core.model.log.Epoch.Relation.SAME;
import static io.sunlog.core.model.log.Epoch.Relation.UNRELATED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EpochTest {
  private static final Epoch ROOT = Epoch.createRoot(11, 1);

  @Test
  void ancestryIsTransitive() {
    Epoch grandchild = ROOT.createDescendant(13, 5).createDescendant(15, 9);

    assertThat(ROOT.getRelationTo(ROOT)).isEqualTo(SAME);
    assertThat(ROOT.getRelationTo(grandchild)).isEqualTo(ANCESTOR);
    assertThat(grandchild.getRelationTo(ROOT)).isEqualTo(DESCENDANT);
  }

  @Test
  void siblingsAndOtherRootsAreUnrelatedWhateverTheirTerms() {
    Epoch child = ROOT.createDescendant(13, 5);

    assertThat(child.getRelationTo(ROOT.createDescendant(15, 5))).isEqualTo(UNRELATED);
    assertThat(child.getRelationTo(ROOT.createDescendant(15, 9))).isEqualTo(UNRELATED);
    assertThat(ROOT.getRelationTo(Epoch.createRoot(17, 1))).isEqualTo(UNRELATED);
    assertThat(Epoch.NONE.getRelationTo(Epoch.NONE.createDescendant(13, 5))).isEqualTo(UNRELATED);
  }

  @Test
  void anonymousEpochIsNoAncestor() {
    Epoch anonymous = Epoch.createRoot(Epoch.ANONYMOUS_ID, 1);

    assertThat(anonymous.getRelationTo(anonymous.createDescendant(13, 5))).isEqualTo(UNRELATED);
    assertThat(anonymous.getRelationTo(Epoch.createRoot(Epoch.ANONYMOUS_ID, 5)))
        .isEqualTo(UNRELATED);
  }

  @Test
  void recoveryOfAnEarlierReleaseIsADescendant() {
    assertThat(ROOT.getRelationTo(Epoch.createRoot(ROOT.id(), 1001))).isEqualTo(ANCESTOR);
  }

  @Test
  void ancestorBeyondTheLimitIsUnrelated() {
    Epoch epoch = ROOT;
    for (int count = 1; count <= Epoch.MAX_ANCESTOR_COUNT; count++) {
      epoch = epoch.createDescendant(100 + count, 1 + count);
    }

    assertThat(ROOT.getRelationTo(epoch)).isEqualTo(ANCESTOR);
    assertThat(ROOT.getRelationTo(epoch.createDescendant(999, 99))).isEqualTo(UNRELATED);
  }

  @Test
  void idDependsOnTheTermAndEveryBootId() {
    assertThat(
            List.of(
                Epoch.deriveId(1, List.of(10L, 20L)),
                Epoch.deriveId(2, List.of(10L, 20L)),
                Epoch.deriveId(1, List.of(30L, 20L)),
                Epoch.deriveId(1, List.of(10L, 30L))))
        .doesNotHaveDuplicates()
        .allMatch(id -> id % 2 != 0);
  }
}
