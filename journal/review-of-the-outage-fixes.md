# Review of the outage fixes

An independent reviewer (a model) read the changes from 575ea1f3 to ede1deb0, none of which it had written. It ran only the two scripts below with their controls, and three cases of `LogComparisonTest`. Every other verdict is by reading.
It checked that each planted bug's edit still applies and that none was removed, but ran none. It did not read the changes of the controller, the clients, TLS or the archive's search.

## Two regressions, both corrected

| Fix | Schedule | Result | Correction |
|---|---|---|---|
| [HANG-25](hang-25-restart-of-seven.md)'s clock | The three holders of a sale crash, and one returns rolled back. The seven running machines' clocks step by 0.8 s three times. The other holders return after 3.6 s, within the promised 4 s | `INVALID_PROMOTION`, and without that check `LOST_COMMITTED_ENTRY`. The sale survives without the change. The fix's own test had two steps | b735324b reverts the clock, and HANG-25 is open again. `threeStepsOfAllClocksDoNotEndTheWaitForAbsentHolders` |
| [LOSS-313](loss-313-a-copied-state-votes.md)'s running holders | In an upgrade from cffc894, one replica has another digest and one uncommitted entry more | The eight others served no write. They do without the change | 52989b1b, which the reviewer wrote, so nobody has reviewed it. `oneDivergedReplicaWithTheLongestLogStopsNoOther` |

## Safety of the other changes

| Change | Verdict |
|---|---|
| HANG-377: `witnessed-commit` | Sound. A position counts only after its fsync, and only in a durable epoch. The file raises no disk mark and is not in the watermark, so a rollback or damage of only that file goes unnoticed. A loss then needs LOSS-12's three failures and that fault at every remaining witness |
| CRASH-358: a peer's match | Sound. A waiting learner is not promoted, and serves no entry. A peer that matches a fork already holds it |
| CRASH-358: the predecessor's index | Sound. A successor names itself only once its commit index has passed the receiver's takeover |
| LOSS-262: `OwnTailSaver` | Sound. The records are durable before the install, and no query can reach the second state |
| LOSS-313 | It confirms no digest that 575ea1f3 refused. Two diverged replicas with the longest logs now stop the seven others until an operator acts. That is the safe choice, as they may hold a sale, but it is a new outage without a known issue or a test of the 10 s |
| HANG-25's pre-vote, HANG-261, 446, 530, 601, 602 | No rule for a vote or a commit changed, and no wait for a holder is shorter |
| HANG-190, CRASH-640 | Results do not depend on which events are resident. Short runs need inventory 4 |

## Tests and checks

| Change | As strict? |
|---|---|
| The tests that lost their marker, except those below | Yes. Their bodies are unchanged |
| `DelegatedReadInstallTest` to `FormerLeaderQueryTest` | Yes. The old case required the loss, and `undecidedEntriesDoNotExecuteOnTheReplacedState` covers the isolation |
| `MissingDigestTest.intactLeaderRejoins...` | Yes. It keeps its assertions, and its former run now must not flag |
| `FeedCompressionTest.runningReplicaRewrites...` | Yes. The old clock never made a scrub due. The test was wrong, and nothing was fixed |
| `SpillTest.oneEntrySpills...`, replaced | Yes. The old test bounded a mechanism; the new one asserts that a full volume does not stop the entry. It has no peer that fetches a snapshot, whose files come on top of the 81%. That remainder has no known issue |
| `FormerLeaderFeedTest`, `MedianWallClockTest`, `Scenario` | Yes. Helpers moved or gained an argument, and the default policy is the same |
| `RetryStormTest` | Yes. The stub reconnects after GOAWAY, and is still expected to fail |
| `OVERLOADED` to `LIMITED` | Yes. Both are unknown outcomes, and callers see `overloaded` |
| `LivenessCheck` | Stricter. It keeps the 10 s, and has more faults |
| `InventoryModel` | Yes. It has inventory 4's new rule, and the earlier versions' are unchanged |
| `test_100_000_watchers_cause_no_unknown_outcome` | Unchanged, but it shows no fix. Its command had no unknown outcome before the change either, and the later runs included a change that was reverted |

## The manual

| Passage | Verdict |
|---|---|
| OTHER-391: a copied directory, `expires_in_s`, ids | Weaker promises. The arguments hold, but each needs a fault beyond crashes, pauses and partitions. They are impossible, not fixed, and belong in the known issues |
| OTHER-401: "add that gain over 0.1 s" | A limit in place of the rest of the fix. With a fast wall clock too, a sale opens up to 10 ms early on symmetric links, and a passing test accepts that. Ageing only the first second of a reading at 90% would end it, and add at most 0.1 s to OTHER-384 |
| CRASH-641: client ids and results | A lowered limit, below a volume of 8 GiB. It also applies where a small inventory leaves the room. An evicted result is `unknown`, so no write runs twice. The changelog names it |
| The feed's tenth of the volume, and 2,700 blocked orders | Costs of real fixes, and documented |

## The arguments that no fix is possible

| Row | Verdict |
|---|---|
| LOSS-262 | Agree for the damaged event's records. `UnconfirmedReplay` ends at the first damaged unit, so the later records of intact events are lost too, as are all of them if damage blocks an earlier entry. The argument does not cover those. Skipping the damaged event is left to try, for commands whose results do not depend on it |
| LOSS-313 | Agree. The seven disks are equal in both runs |
| HANG-376 | Agree for four cases. The fragments are not impossible: a connection of their own, or a part for each voter, is left |
| HANG-377 | Agree under the witnesses' rule. Concurrent writes would not help, as the last position still takes one |
| OTHER-384 | Agree. Four clocks are a minority |
| OTHER-391's refunds | Not impossible, and not claimed to be. An undo log that spills is left |
| OTHER-393's clone | Agree. The two tests have the same calls and opposite assertions |
| WRONG-479 | Agree. A correction of fast clocks writes the same archive |
| HANG-21, 26, 55, 90, 375 | Agree that the attempts failed or cost too much. HANG-90 has a working fix that was declined, and HANG-21 one that is not built |

## Known issues and formats

| Check | Result |
|---|---|
| The 27 rows | Each named test exists and has its row's marker, and each marker has a row. HANG-378 names no test |
| The README | It has the same rows, and also WRONG-328 and 333, which had no row at 575ea1f3 either |
| Messages | `ProxyOffer` and `RelayedReport` go only to peers of protocol 5. `LIMITED` is never sent to a peer |
| Snapshots and the archive | The new fields are in inventory 4 and archive 2. A full run of the order index has the same bytes |
| 0.1.0 on a new directory, and then this build | Nothing is misread. A stale `witnessed-commit` names a real commit, or has another epoch's term and is ignored. 0.1.0 forgets a position that only this file has, which matters only together with LOSS-12's faults. The file has no version of its own |
