package io.sunlog.cli;

import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine;

/**
 * Finds the command or option that a mistyped argument is closest to. picocli's own suggestions
 * have no distance limit, so they also name unrelated commands.
 */
final class Suggestions {
  private static final int MAX_EDIT_DISTANCE = 2;

  private Suggestions() {}

  /** Returns the option or subcommand of {@code command} that is closest to {@code argument}. */
  static Optional<String> findClosestName(CommandLine command, String argument) {
    String typedName = argument.split("=", 2)[0];
    Set<String> names =
        typedName.startsWith("-")
            ? command.getCommandSpec().optionsMap().keySet()
            : command.getSubcommands().keySet();
    // Every name of 2 characters is within 2 edits of every other.
    int maxDistance = Math.min(MAX_EDIT_DISTANCE, (typedName.length() - 1) / 2);
    return names.stream()
        .filter(name -> computeEditDistance(typedName, name) <= maxDistance)
        .min(Comparator.comparingInt(name -> computeEditDistance(typedName, name)));
  }

  private static int computeEditDistance(String source, String target) {
    int[][] distances = new int[source.length() + 1][target.length() + 1];
    for (int i = 0; i <= source.length(); i++) {
      for (int j = 0; j <= target.length(); j++) {
        if (i == 0 || j == 0) {
          distances[i][j] = i + j;
        } else {
          int substitutionCost = source.charAt(i - 1) == target.charAt(j - 1) ? 0 : 1;
          distances[i][j] =
              Math.min(
                  distances[i - 1][j - 1] + substitutionCost,
                  Math.min(distances[i - 1][j], distances[i][j - 1]) + 1);
        }
      }
    }
    return distances[source.length()][target.length()];
  }
}
