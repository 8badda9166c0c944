# WRONG-414: `sunlog log --stream S append TEXT` appends to no stream

Found by an independent tester of the clients (a model).

**Symptom.** It printed `ok`, and the record had no stream. `--json` and `--dir` were ignored in the same position.

**Cause.** `log` has options of its own and a subcommand. The parser accepts both, and only the last command runs.

**Fix.** For every command, an option before its subcommand is a usage error, except `--help` and `--version`. No subcommand reads a parent's options.

**Test.** `SunlogCommandTest.optionBeforeASubcommandIsAUsageError`.
