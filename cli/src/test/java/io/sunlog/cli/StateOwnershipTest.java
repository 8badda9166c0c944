package io.sunlog.cli;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.MutableState;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * A mutator is a public method of a state's class that none of its interfaces declares. {@link
 * MutableState} repairs the recovered states before any owner exists, so its calls do not count.
 */
class StateOwnershipTest {
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.sunlog.core");

  /** For each state, the classes that call its mutators. */
  private static final Map<String, String> OWNERS =
      Map.of(
          "ReplicatedLog",
          "Replicator Follower RecoveryTakeover ExecutionWriter LeaderRole HeartbeatExchange"
              + " Replica",
          "Metadata",
          "Recovery DiskLifeCycle DiskVerification Bootstrap EpochGuard CommitWitnesses"
              + " PeerWatermarks RevertDetector CommitGuard StateComparison TermState",
          "TermState",
          "Replica HeartbeatExchange LeaderRole Replicator Follower Candidate FastElection Voter"
              + " LeaderSuspicion Recovery VoteLeaseTimeout EpochGuard",
          "DiskWriter",
          "Replica",
          "PeerTable",
          "HeartbeatExchange Replica",
          "FailureDetector",
          "HeartbeatExchange LeaderSuspicion Replica",
          "SlowReplicas",
          "LeaderRole LeaderHealth Replica",
          "Drain",
          "Replica",
          "ElectionHistory",
          "HeartbeatExchange Replica");

  /** The mutators with several callers, which act in different roles or on different messages. */
  private static final Map<String, String> SHARED_MUTATORS =
      Map.of(
          "commitThrough", "Replicator Follower RecoveryTakeover",
          "acceptSnapshot", "ExecutionWriter RecoveryTakeover",
          "observeTerm", "Replica HeartbeatExchange Candidate LeaderRole Recovery",
          "observeFastTerm", "HeartbeatExchange FastElection",
          "observeLeader", "LeaderRole Replicator Follower",
          "observeCommitIndex", "Replicator Follower",
          "recordLeaderMessage", "LeaderRole Follower",
          "setQuorumReaders", "LeaderRole Follower",
          "recordLinkBacklog", "LeaderRole LeaderHealth");

  @Test
  void localStateHasOnlyViews() {
    assertThat(LocalState.class.getRecordComponents())
        .extracting(RecordComponent::getType)
        .allMatch(type -> type.isInterface() && type.getSimpleName().endsWith("View"));
  }

  @Test
  void onlyTheReplicaHoldsAllMutableStates() {
    assertThat(CORE.get(MutableState.class).getDirectDependenciesToSelf())
        .extracting(dependency -> getTopLevelName(dependency.getOriginClass()))
        .containsOnly("Replica");
  }

  @Test
  void onlyItsOwnersChangeAState() {
    Map<String, Set<String>> callersByState = new TreeMap<>();
    for (JavaMethod mutator : listMutators()) {
      callersByState
          .computeIfAbsent(mutator.getOwner().getSimpleName(), _ -> new TreeSet<>())
          .addAll(findCallers(mutator));
    }
    assertThat(callersByState).isEqualTo(splitNames(OWNERS));
  }

  @Test
  void everyOtherMutatorHasOneCaller() {
    Map<String, Set<String>> callersByMutator = new TreeMap<>();
    for (JavaMethod mutator : listMutators()) {
      if (findCallers(mutator).size() > 1) {
        callersByMutator.put(mutator.getName(), findCallers(mutator));
      }
    }
    assertThat(callersByMutator).isEqualTo(splitNames(SHARED_MUTATORS));
  }

  private static List<JavaMethod> listMutators() {
    return Arrays.stream(MutableState.class.getRecordComponents())
        .flatMap(component -> CORE.get(component.getType()).getMethods().stream())
        .filter(method -> method.getModifiers().contains(JavaModifier.PUBLIC))
        .filter(method -> !method.getModifiers().contains(JavaModifier.STATIC))
        .filter(method -> !isDeclaredByInterface(method))
        .toList();
  }

  private static boolean isDeclaredByInterface(JavaMethod method) {
    return method.getOwner().getRawInterfaces().stream()
        .flatMap(type -> type.getMethods().stream())
        .anyMatch(declared -> declared.getName().equals(method.getName()));
  }

  private static Set<String> findCallers(JavaMethod mutator) {
    Set<String> ignoredNames = Set.of(mutator.getOwner().getSimpleName(), "MutableState");
    return mutator.getAccessesToSelf().stream()
        .map(access -> getTopLevelName(access.getOriginOwner()))
        .filter(name -> !ignoredNames.contains(name))
        .collect(toSet());
  }

  private static String getTopLevelName(JavaClass type) {
    return type.getEnclosingClass()
        .map(StateOwnershipTest::getTopLevelName)
        .orElse(type.getSimpleName());
  }

  private static Map<String, Set<String>> splitNames(Map<String, String> table) {
    Map<String, Set<String>> namesByKey = new TreeMap<>();
    table.forEach((key, names) -> namesByKey.put(key, Set.of(names.split(" "))));
    return namesByKey;
  }
}
