package io.sunlog.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.sunlog");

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
          Map.entry("server", "statemachine core controller node inventory yaml api"),
          Map.entry("checker", "api"),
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
  void onlyTheExecutionPackageReadsTheStateMachine() {
    noClasses()
        .that()
        .resideInAnyPackage("io.sunlog.core..")
        .and()
        .resideOutsideOfPackage("io.sunlog.core.execution..")
        .should()
        .callMethod(StateMachine.class, "executeQuery", byte[].class)
        .orShould()
        .callMethod(StateMachine.class, "getDueCommands", long.class)
        .orShould()
        .callMethod(StateMachine.class, "captureSnapshot")
        .orShould()
        .callMethod(PendingCommands.class, "findConflict", byte[].class, long.class)
        .check(CLASSES);
  }

  @Test
  void deterministicModulesUseNoThreadsClocksOrFiles() {
    noClasses()
        .that()
        .resideInAnyPackage("io.sunlog.core..", "io.sunlog.controller..", "io.sunlog.inventory..")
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
}
