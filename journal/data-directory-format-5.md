# The data directory has format 5

**Problem.** Since 0.1.0 the directory has gained `witnessed-commit`, `unconfirmed-feed-I-J`, spills, three fields of the metadata and a longer default name in `state-machine`. Each was added as optional, so that a replica could return to 0.1.0 in the middle of a rolling upgrade.
A [review](review-of-the-bug-round.md#formats) showed what that costs: 0.1.0 opens such a directory and silently forgets a stored commit position and saved feed records. The manual had three conditions for a return, which an operator cannot check.

| Option | Result |
|---|---|
| Keep format 4, with the conditions | A warning in place of a guard, and a changed format without a version |
| Write the new files only once protocol 5 is enabled | It keeps the return, but adds a condition to two rules of the core, and leaves the metadata's fields |
| Raise the version before the first write of a new file | It refuses only the directories that 0.1.0 misreads. But `witnessed-commit` is written when the disk is slow, and more fsyncs would then delay a commit |
| **Raise the version of `identity` at the first start** | Chosen. It is one constant, and what each earlier release did. The other files keep their versions, so that a replica of 0.1.0 can read what its peers send |

**Cost.** A return to 0.1.0 needs a rebuild of each upgraded replica.

**Tests.** `UpgradeTest.test_old_release_refuses_the_directory_and_its_peers` and `test_return_to_the_old_release_on_an_empty_directory`, which passed on three processes with 0.1.0, as did the rolling restart and the kills of the first starts.
The first had expected a refusal of the handshake, which a release of protocol 4 does not get. It now requires that one to exit.
