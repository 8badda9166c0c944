package io.sunlog.cli;

import picocli.CommandLine.Command;

/** {@code sunlog cluster}. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, with wide-area delays, and inject faults.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ClusterUpCommand.class, ClusterDownCommand.class, ClusterFaultCommand.class})
final class ClusterCommand {}
