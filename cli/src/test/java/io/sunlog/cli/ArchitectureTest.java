package io.sunlog.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.sunlog.core.model.message.Message;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.sunlog");

  private static final String[] EXECUTION_PACKAGES = {
    "io.sunlog.core.execution.machine", "io.sunlog.core.execution.session"
  };

  /** The packages below io.sunlog.core, the lowest layer first. */
  private static final List<String> CORE_LAYERS =
      List.of(
          "model tuning legacy",
          "state",
          "execution",
          "recovery",
          "admin",
          "consensus",
          "transfer",
          "read",
          "gateway");

  private static final String SCOPE_LOCK_CLASS =
      "io.sunlog.core.execution.machine.ScopeLocks$Stripe";

  /** For each module, the packages below io.sunlog that it may use, transitive ones included. */
  private static final Map<String, String> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("statemachine", ""),
          Map.entry("core", "statemachine"),
          Map.entry("controller", "core"),
          Map.entry("node", "statemachine core controller"),
          Map.entry("inventory", "statemachine"),
          Map.entry("yaml", ""),
          Map.entry("api", ""),
          Map.entry("client", "api"),
          Map.entry("server", "statemachine core controller node inventory yaml api client"),
          Map.entry("checker", "api"),
          Map.entry("archive", "statemachine core node api client"),
          Map.entry(
              "simulator",
              "statemachine core controller node inventory api checker server.translation"),
          Map.entry("bench", "yaml api client checker"));

  @Test
  void modulesDependOnlyInTheDocumentedDirections() {
    ALLOWED_DEPENDENCIES.forEach(
        (module, dependencies) -> {
          String[] allowed =
              Arrays.stream((module + " " + dependencies).trim().split(" "))
                  .map(name -> "io.sunlog." + name + "..")
                  .toArray(String[]::new);
          noClasses()
              .that()
              .resideInAPackage("io.sunlog." + module + "..")
              .should()
              .dependOnClassesThat(
                  resideInAPackage("io.sunlog..").and(not(resideInAnyPackage(allowed))))
              .check(CLASSES);
        });
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("io.sunlog.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void eachLayerOfTheCoreUsesOnlyLowerOnes() {
    List<String> usablePackages = new ArrayList<>();
    for (String layer : CORE_LAYERS) {
      String[] packages =
          Arrays.stream(layer.split(" "))
              .map(name -> "io.sunlog.core." + name + "..")
              .toArray(String[]::new);
      usablePackages.addAll(List.of(packages));
      noClasses()
          .that()
          .resideInAnyPackage(packages)
          .should()
          .dependOnClassesThat(
              resideInAPackage("io.sunlog.core..")
                  .and(not(resideInAnyPackage(usablePackages.toArray(String[]::new)))))
          .check(CLASSES);
    }
    classes()
        .that()
        .resideInAPackage("io.sunlog.core.*..")
        .should()
        .resideInAnyPackage(usablePackages.toArray(String[]::new))
        .check(CLASSES);
  }

  @Test
  void noRuleOfTheProtocolReadsTelemetry() {
    noClasses()
        .that()
        .resideInAPackage("io.sunlog.core..")
        .and()
        .haveNameNotMatching(
            ".*\\.(Tuner|ElectionHistory|PeerTable|HeartbeatExchange|Message\\$Heartbeat)")
        .should()
        .accessTargetWhere(
            targetOwner(type(Message.Heartbeat.class)).and(target(nameMatching("telemetry"))))
        .check(CLASSES);
  }

  @Test
  void onlyTheExecutionPackageUsesTheReplicatedState() {
    noClasses()
        .that()
        .resideInAnyPackage("io.sunlog.core..")
        .and()
        .resideOutsideOfPackages(EXECUTION_PACKAGES)
        .should()
        .accessTargetWhere(
            targetOwner(type(StateMachine.class))
                .and(
                    not(
                        target(
                            nameMatching(
                                "get(Command|Query)(Scope|Version)|getVersion|moveCommand"
                                    + "|estimateCommandNanos|splitCommand")))))
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(PendingCommands.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAPackage("io.sunlog.core.execution.session")
        .check(CLASSES);
  }

  @Test
  void executionUsesNoComponentOfTheProtocol() {
    String[] valueTypePackages = {
      "io.sunlog.core.model..", "io.sunlog.core.tuning", "io.sunlog.core.legacy"
    };
    noClasses()
        .that()
        .resideInAnyPackage(EXECUTION_PACKAGES)
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.sunlog.core..")
                .and(not(resideInAnyPackage(EXECUTION_PACKAGES)))
                .and(not(resideInAnyPackage(valueTypePackages))))
        .orShould()
        .transitivelyDependOnClassesThat()
        .resideInAPackage("io.sunlog.core.state..")
        .check(CLASSES);
  }

  @Test
  void deterministicModulesUseNoThreadsClocksOrFiles() {
    noClasses()
        .that()
        .resideInAnyPackage("io.sunlog.core..", "io.sunlog.controller..", "io.sunlog.inventory..")
        .and()
        .doNotHaveFullyQualifiedName(SCOPE_LOCK_CLASS)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.util.concurrent..",
            "java.net..",
            "java.nio.file..",
            "java.nio.channels..",
            "java.time..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Math.class, "random")
        .check(CLASSES);
  }

  /** Like a monitor, this lock has no effect on a host with one thread. */
  @Test
  void scopeLockUsesOnlyTheSynchronizerAndTheSpinHint() {
    assertThat(CLASSES.get(SCOPE_LOCK_CLASS).getMethodCallsFromSelf())
        .extracting(call -> call.getTarget().getName())
        .isSubsetOf(
            "acquire",
            "release",
            "tryAcquire",
            "getState",
            "setState",
            "compareAndSetState",
            "onSpinWait");
  }
}
