# Review of the changes since 0.1.0

An independent reviewer (a model) reviewed 1b393998 to 3eee700d, none of which it had written. It read every removed or changed line of the tests, the checker and the simulator, the manual's diff, and each bug's entry. Of the product's code it read only what the checks below name.
[Three](review-of-the-watermark-and-restore-fixes.md) [earlier](review-of-the-last-losses-and-replaced-tests.md) [reviews](review-of-the-outage-fixes.md) cover parts, and their verdicts on tests agree with these.

## Tests

**No test was loosened or deleted in place of a fix.** Seven test names are gone, and no test is disabled.

| Test | Verdict |
|---|---|
| `CampaignTest`'s seeds of HANG-261, HANG-263 and LOSS-262, of which two keep their names | Replaced by scripts with the same bounds. That HANG-263's script has its seed's cause is not shown |
| `rejectedSnapshotIsDamageAtEveryLaterStart`, `replicaIsRebuiltIfThePeersHaveOnlyALaterVersion`, and two planted bugs | They asserted the stop that was CRASH-357. The successors require the install and the read |
| `deletesOnlyTheOldestWatermarks`, and the two tests of an `...ExpiredGap` | They asserted LOSS-303 and LOSS-422 |
| `sendsEverythingToRestartedGatewayThatHasNoNeighbor` | A changed policy, with its cost in the changelog |
| `GatewayBatchTest`, `RequestChannelTest`, `ResultDispatcherTest`, the embedded names | Another exact value |
| `RetryStormTest`'s stub reconnects | Kinder to the server, as a real stub is. It is still expected to fail |
| `InventoryModel`, `CrossEventRules` | They follow inventory 4, and keep the earlier rules |
| `acceptFeedLoss`, `RollbackAudit`, `LivenessCheck` | Stricter |
| The markers of two tests in `PeakLoadTest` | **Removed without a shown fix.** The watchers' test passed before its change too. The restart's 10 s were missed on a busy host, and its expected failure asserts a target of 5 s, which is no promise. CI skips that class |

## Limits that the manual gained

| Limit | Verdict |
|---|---|
| The history ends at what the volume leaves | The cost of CRASH-352's fix, and visible in the status |
| Fewer client ids and results below 8 GiB | A lowered limit, as CRASH-641's fix. The guarantees omitted it, and now have it |
| `memory_budget_exceeded` for more writes; a start that names its heap; refusals of writes to events on disk; CPU budgets; slower watchers | Each is a fix's mechanism, and has an upgrade step or a cost |
| A grant needs a witness with its directory; holds can end later; an upgrade waits for absent replicas | Safety's cost, of WRONG-322, WRONG-400 and LOSS-313 |
| Retries add up to 40% instead of 20% | OTHER-700's cost. The manual still said 20% |
| A snapshot can be of a new event, "so read the sections again" | **In place of the rest of WRONG-330's fix:** a gateway's watchers can miss the `end`. The states are exact, so it has no known issue, but it now has an upgrade step |
| "Make sure that no replaced process still runs" | **In place of the rest of WRONG-322's fix.** It is now a known issue |
| One copied directory, `expires_in_s`, ids; the oscillator's 0.1 s; `--to-time` after a step; a manifest's sums; the truncated feed | Weaker texts, and no fixes. Each had its known issue |

The availability promise lost its "within these limits", and the limit of the restarted voter became HANG-376.

## The record of each bug

A script compared the 88 ids of 0.1.0's list and 45 new entries with the journal, its index, the tests' names and the markers.

| Check | Result |
|---|---|
| An entry for each id | All but HANG-603, which had only a section. SECURITY-410 is SECURITY-342 |
| Each named test exists | Yes, except three that were replaced. HANG-90's entry still named one as present |
| Each marker has a row, and each row a marker | HANG-378 and CRASH-480 had no test, nor had LOSS-313's wait. WRONG-328 and 333 were only in the README, without an expected failure |
| The test fails without its fix | The product's part of 33 commits was reverted on 3eee700d. For 5 that did not apply. **For each of the other 28, one of its tests failed.** The largest commits, of the archive, the heap, the volume and the gateway, were not tried |

### Remainders that only the journal had

| Bug | Remainder | Now |
|---|---|---|
| LOSS-301 | `strict_restart` trusts the watermark of a machine that the replica has left | Fixed by 9fe28843, after it was staged and lost a sale |
| LOSS-262 | Indexes read as absent while only the former leader lacks a link | Fixed by 194e012e, according to its author |
| WRONG-322 | A clone of a running witness, or a recovery beside replaced ones | A known issue, with an expected failure for the clone |
| HANG-362 | No election if all disks are slow | In HANG-377's row, with an expected failure |
| HANG-171 | Only part of the capacity during the excess | In HANG-170's row, without a test of its own |
| HANG-373 | **Its listed symptom is unchanged:** the callers get about 13 orders a second. The fix protects other sales, which only the simulator shows | It is HANG-706's condition |
| HANG-703 | No test of the backup and the archive | Both have one. The TypeScript client still ends a stream at one `unauthenticated`, as it ends a request |
| LOSS-302, 303, 311 | A clone that votes while its original verifies; two files of 30b2e9ac that are not read; a peer that 30b2e9ac restored | **By reading only, without a row or a test** |
| WRONG-333 | Programs that share a top-level class, or that 0.1.0 last ran | The embedding guide names the class. No test |
| WRONG-323 | A client whose only endpoint is a load balancer follows one probe to a restored cluster | By reading. It is WRONG-450's "majority of its addresses" |
| CRASH-640; WRONG-491; OTHER-389 | A directory that already ends at each start; a recovery's log time; the image | Not tried or built |

At 3eee700d, the entries of these had a fix left to try: LOSS-262, CRASH-358, OTHER-391, 393, 401, 402 and 707, and HANG-21, 170, 190, 372, 376, 603 and 706.

## Formats

The protocol (5), the inventory (4), and the archive's objects and streams (2) each rose once. The backup's format is unchanged.

**The data directory changed without a new version, which does not meet the rule that a changed format raises its version.** It gained `witnessed-commit`, `unconfirmed-feed-I-J`, the spills, three optional fields of the metadata, and a longer default name in `state-machine`. None waits for protocol 5.
A new version at the first start would forbid the return to 0.1.0 during a rolling upgrade, and after it the cluster version already refuses that release. So it was left, and the manual now has the condition for a return.

| 0.1.0 on a directory of 3eee700d | Result |
|---|---|
| Before the cluster version rises; three processes, two runs | It became ready with every order. It deleted a spill, and left the two new files. The spill and the unconfirmed file were placeholders |
| After it, with the version in the log or in a snapshot | It exited with "this release is too old", and every file was unchanged |
| A position that only `witnessed-commit` has; by reading | It is forgotten, so LOSS-12's second grows to that disk's write time |
| An unconfirmed feed file; by reading | It is never attached or deleted, which is LOSS-262 as in 0.1.0 |
| An embedded program without a name; by reading | It refuses the directory as another program's, until `state-machine` is deleted |

No fixture has inventory 4's snapshot fields or archive format 2 yet, and the status of this code still says `0.1.0`. Both belong to the release.

## The changelog and the manual

The changelog lacked LOSS-307 and 309, WRONG-333, CRASH-447, HANG-370, 371 and 704, OTHER-264, 387, 390, 402 and 440, eight costs and six upgrade steps. It has them now.
The manual's figures for the CPU budgets, the accept queue, GOAWAY, the log's limit, the volume, the archive's checks and the groups' loads equal the code's constants.
It names no machine, registry or person. `performance.md` still called 30b2e9ac the previous release, and its targets hold single runs of several commits.
Of the 103 pairs of repeated lines that the changes added, 94 are alike only in shape. The 25 longest were listed, and left.

## Later changes to tests

| Commit | As strict? |
|---|---|
| 9fe28843, LOSS-301 | Yes. The tests of `watermarkValid` went with that field, and the others assert damage instead. A scenario that requires the sale replaces the reviewer's expected failure. One row of `StrictRestartTest` now requires a wait, which is the fix's stated cost |
| 85af7340, OTHER-401 | Stricter: a bound fell by 10 ms. The test of the own clock's steps uses an older reading, with the same tenth |
