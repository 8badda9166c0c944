package io.sunlog.cli.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Locale;

/** A cluster's certificate authority, and the other one that is trusted during a rotation. */
final class AuthorityStore {
  /** The steps of a rotation. Each must reach every replica and client before the next. */
  enum RotationStep {
    /** Creates the next authority, which is trusted but signs nothing. */
    TRUST,
    /** Signs with the next authority. The previous one is still trusted. */
    SWITCH,
    /** Stops trusting the previous authority, and deletes its key. */
    FINISH
  }

  private final Path currentFile;
  private final Path nextFile;
  private final Path previousFile;

  /** Names a step from its start until all files have been written. */
  private final Path incompleteStepFile;

  AuthorityStore(Path directory) {
    currentFile = directory.resolve("current.pem");
    nextFile = directory.resolve("next.pem");
    previousFile = directory.resolve("previous.pem");
    incompleteStepFile = directory.resolve("incomplete-step");
  }

  boolean hasAuthority() {
    return Files.exists(currentFile);
  }

  /** Returns the authority that signs, which the first call creates. */
  KeyCertificate loadAuthority(String clusterId) throws IOException, GeneralSecurityException {
    if (!hasAuthority()) {
      createAuthority(currentFile, clusterId);
    }
    KeyCertificate authority = KeyCertificate.readFile(currentFile);
    if (!authority.getClusterId().equals(clusterId)) {
      throw new IllegalArgumentException(
          "%s belongs to the cluster '%s', but cluster_id is '%s'; use another directory"
              .formatted(currentFile, authority.getClusterId(), clusterId));
    }
    return authority;
  }

  void rotateAuthority(RotationStep step, String clusterId)
      throws IOException, GeneralSecurityException {
    var _ = loadAuthority(clusterId);
    if (Files.exists(incompleteStepFile)) {
      requireIncompleteStep(step);
    } else {
      requireNextStep(step);
      PrivateFiles.writeFile(incompleteStepFile, step.name());
    }
    // An interrupted run may have changed the authorities already.
    switch (step) {
      case TRUST -> {
        if (!Files.exists(nextFile)) {
          createAuthority(nextFile, clusterId);
        }
      }
      case SWITCH -> {
        if (Files.exists(nextFile)) {
          PrivateFiles.writeFile(previousFile, Files.readString(currentFile));
          PrivateFiles.moveFile(nextFile, currentFile);
        }
      }
      case FINISH -> Files.deleteIfExists(previousFile);
    }
  }

  /** Records that the files of all replicas and clients have the present authorities. */
  void completeStep() throws IOException {
    Files.deleteIfExists(incompleteStepFile);
  }

  private void requireIncompleteStep(RotationStep step) throws IOException {
    String incompleteStep = Files.readString(incompleteStepFile);
    if (!incompleteStep.equals(step.name())) {
      throw new IllegalArgumentException(
          "--rotate-ca %s was interrupted; repeat it before %s"
              .formatted(incompleteStep, step)
              .toLowerCase(Locale.ROOT));
    }
  }

  private void requireNextStep(RotationStep step) {
    RotationStep expected =
        Files.exists(nextFile)
            ? RotationStep.SWITCH
            : Files.exists(previousFile) ? RotationStep.FINISH : RotationStep.TRUST;
    if (step != expected) {
      throw new IllegalArgumentException(
          "the next step of --rotate-ca is %s, not %s"
              .formatted(expected, step)
              .toLowerCase(Locale.ROOT));
    }
  }

  /** Returns the content of {@code ca.crt}. */
  String formatTrustedCertificates() throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path file : List.of(currentFile, nextFile, previousFile)) {
      if (Files.exists(file)) {
        text.append(KeyCertificate.readFile(file).formatCertificate());
      }
    }
    return text.toString();
  }

  private static void createAuthority(Path file, String clusterId)
      throws IOException, GeneralSecurityException {
    KeyCertificate authority = KeyCertificate.createAuthority(clusterId);
    PrivateFiles.writeFile(file, authority.formatCertificate() + authority.formatKey());
  }
}
