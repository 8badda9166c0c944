# Review of the fixes of LOSS-301 to 303, 311 and 262

A model that did not write these fixes read them, and ran them on three processes. It found no false refusal and no new loss.

## What ran

| Case | Result |
|---|---|
| Rolling upgrade from 0.1.0 by kills; two wipes of one replica; then its copy from before both | All rejoined |
| The user's runtime directory is deleted under running replicas | They created their watermarks again. Without its parent they stop, as the manual says |
| Two recoveries, then all directories from before both, and `recover` | Ready |
| All directories from before one replica's wipe and rejoin | Ready |
| Four restores under one cluster id and runtime directory, each with kills during its bootstrap | Ready, with the event |
| `strict_restart` on `/dev/shm`, one replica down, six kills of the other two, some while they verified | Writes resumed each time |
| Upgrade from 30b2e9ac after a wipe and a kill of all, with the first four starts killed after 0.8 to 2.4 s | All 30 orders, and no rollback reported |

Not run: upgrades from cffc894 and e15b2a44, `cluster up` twice in one directory, and LOSS-262 on real processes. Embedded replicas in one JVM ran only in `EmbeddedBackupTest`.

## The replaced tests

| Replacement | Verdict |
|---|---|
| `test_clone_from_before_a_recovery_shares_the_runtime_directory` | As strict. It has the script's rollback and final assertion, and the clone tries to write before the rollback. The script itself ends in its set-up, because the clone's third replica is refused |
| `deletesNoWatermark` | Stricter: 3,000 files against 1,026, and none may go. It covers the cleanup only where that was, at the opening |
| `FormerLeaderFeedTest` | Stricter. The seed was expected to fail, and passed when this review ran it. The remaining case is still expected to fail |

## Limits found by reading

- The lock goes to whichever copy becomes a voter first. If the original is down or a learner then, it is the original that stops. A clone that has run `recover` keeps it stopped until the watermark is deleted. Neither loses data.
- The check for a write since the start needs the file to exist at the start. After a reboot, a clone that starts, votes and stops while the original still verifies is not noticed by that check.
- The check for a second restore recognizes only indexes from 2^51, so not a peer's directory that 30b2e9ac or an earlier release restored.
