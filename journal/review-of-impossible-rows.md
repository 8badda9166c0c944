# Review of the rows that were called impossible

A known issue becomes a stated assumption only with an impossibility argument, a passing test of the safe behaviour, and the agreement of someone who wrote neither.
This is that review, by a reviewer (a model). For each row it looked for an input that separates the argument's two runs, and for a design that avoids them.

## Verdicts

| Row | Verdict | Without the safe behaviour |
|---|---|---|
| LOSS-12 | Agreed impossible with commits on 3 and progress with any 7. It stays a known issue | Its planted bugs were read, not run |
| LOSS-27 | Agreed impossible | The test fails if `attachKeptRecords` accepts any term |
| LOSS-43 | Agreed impossible | The test fails if the inspection reports nothing |
| WRONG-8, both | Agreed impossible | Read, not run: both tests assert `missing` and no refund |
| WRONG-13 | Agreed impossible with leases on | Both tests fail if a lease does not expire |
| WRONG-18 | Agreed for fast clocks on all replicas, or on most by over 10%. **Not impossible** for successive fast leaders | The test fails if log time runs 5% fast |
| OTHER-57 | Agreed impossible while one correct clock must keep a hold | The test fails if the slowest peer is ignored |
| LOSS-26, LOSS-40: a kept sale may never have been acknowledged | Agreed impossible | The test compares the two runs' files |
| LOSS-26, LOSS-40: a moved sale gets a new id | **Not impossible** | |
| WRONG-4 | Agreed impossible with ids of 53 bits | Read, not run: equal inputs must give distant ranges |
| WRONG-55, during the upgrade | **Not impossible** | |
| LOSS-51, the outage | Agreed impossible | Read, not run: planted bug `watermark-ignores-rejoin` |

## Not impossible

### Successive fast leaders (WRONG-18)

[Round-trip bounds](round-trip-clock-bounds.md) mention that each leader can pass on a gain, without a test. The scaling argument does not cover that: eight clocks are correct at every instant, and the successor's own clock had the right time before it led.
The table has the lateness of a hold in simulated ms, with a handoff between the two Tokyo replicas about every second. The hold is of 130 s, or of 60 s in the first two rows.

| Fast clocks | Handoffs | 30b2e9ac | At the review |
|---|---|---|---|
| All but one distant replica's, by 8% | 14 | 120 | 331 |
| The present leader's, by 8% | 40 | Not run | 95 |
| The present leader's, by 8% | 100 | 7,994 | **-240** |
| The present leader's, by 24% | 20 | **-2,403** | **-831** |
| One replica's, by 24% | 100 | 2,086 | 447 |
| All but one distant replica's, by 8% | 100 | 2,934 | 440 |

The first guess was that constantly fast leaders add up their gains. They do not. The fault must follow the leadership, as a clock that gains under load would.
A successor could subtract its predecessor's unproven gain from the log time that it inherits, or add it to its wait. The test failed, and passed without the clock steps.

`InheritedGain` then built the first, and the reviewer checked it: `FastLeadersTest` passes, at 8% and 24%, and so did the same cases with 100 handoffs. It allows a fixed 25 ms for the gain between two replies, so 40 handoffs at 40%, 60% and 100% still end a hold early.
No argument makes that impossible, as eight clocks are still correct. `VeryFastLeadersTest` is expected to fail.

Two earlier mutations passed the safe-behaviour test of the impossible part: a `LogClock` that counts 5% too much, and a confirmed time that is 500 ms ahead. Probably the peers discard the first, and the inventory ignores the early expiries of the second.

### The new id of a moved sale (LOSS-26, LOSS-40)

[The argument](recovery-moves-tail.md) assumes that two leaders can give one index to two writes. That is a property of this design.
A term in the id removes it, but breaks the released checkouts. This does not:

1. A leader's uncommitted entries are bounded. Express the bound as `W` indexes.
2. An elected leader first commits no-ops for the `W` indexes after its last entry, and appends writes only then. The feed keeps an entry for every index. A handoff needs none.
3. No later write then has an index of a deposed leader's tail. A recovery moves the tail as now, and accepts the former ids as aliases.

This was reasoned, not modelled. It costs each election a round trip and `W` feed entries, to keep some ids after the loss of more than `f` disks. Declining it is reasonable, but is a choice.
`MovedSaleIdTest` is expected to fail: the refund of the acknowledged id gets `order_not_found`. 30b2e9ac's test of LOSS-26 required that the entry keep its index, and its passing successor no longer does. The new test has the same scenario, and requires only the id, which an alias would satisfy. That of LOSS-40 asked only for the seat.

### The upgrade window (WRONG-55)

The two logs have different entries, so comparing contents separates them, as [the design's entry](log-id-and-epochs.md) says of a hash chain. Its expected-to-fail test stays.

## Agreed, with what was tried against each

**LOSS-12.** The seven replicas have equal disks and messages in both runs. The implemented case is the planned one: commits end 1 s after the sending of the last witnessed heartbeat, and of four witnesses one is among any seven voters and has its disk.
Two details are wider than a literal reading. A witness's round trip beyond 250 ms lengthens the window. And the disk counter advances once a second, so a snapshot can be that much older than the last contact. Neither lets a witnessed commit be lost.
A new container or a cleaned runtime directory loses the watermark like a reboot. The guarantees now say so.

**LOSS-27.** An order in the state would prove that its record was kept. That needs knowledge of the state machine, and fails for the argument's records, which change no state. Serving them could show a discarded sale, so withholding is the safe side.

**LOSS-43.** File times do not help, because the retention could have had any value. Peers can have the records, and the message says to compare them. Exit code 1 would be permanent for intact directories; `--feed-from` gives it on request.

**WRONG-8.** The checkout's inputs are equal in both histories. `missing` moves no money and is false in neither. The price is real: an order that the restore before the last one lost used to be refunded, and now needs the shop's decision.

**WRONG-13.** A read that consults two replicas misses an election by the other seven unless a clock tells it. Removing `leases: true` would end the row by removing the feature. It is off by default.

**WRONG-18 and OTHER-57.** A caller's clock does not help, as a buyer sends nothing during a hold. Some limit on a slow peer's effect is forced, if a paused machine must not keep holds for ever. Its value of 10% is a choice. Late is the safe side.

**WRONG-4.** Two restores with equal inputs can differ only by chance. [The entry](recovery-random-range.md) says that a clock with a random part must keep all choices within a few million indexes. That is wrong: a random choice among `K` disjoint clock-based ranges is certain under correct clocks.
The conclusion holds nevertheless. At an index a microsecond for 30 years, only about 6 such ranges fit, so a wrong clock would collide in 1 of 6 cases.
The published risk omitted one case: a sibling's feed position within 2^30 after the end of the log gets no error. That has a probability of 2^30 in 7 * 10^14, about 1 in 700,000, and is now in the guarantees.

**LOSS-51.** Peers' addresses do not separate the runs: a whole cluster that moved to copies, and whose old directories are then started, equals a clone and its original. Those old directories must not answer. This is an outage that 30b2e9ac did not have.
One part is avoidable. Nothing locks the watermark, so two running replicas can both write it. By reading, a clone that still runs after the original's recovery writes an ancestor's epoch, against which no rollback is detected.

## The other rows

Every row of lost data and wrong answers of 30b2e9ac that is reported as ended has a test that exists. They were read, not run. These do not cover their row's fault:

| Row | Finding |
|---|---|
| OTHER-8 | The test corrects the clocks before it asserts. While the leader's wall clock is wrong, the move is early or late. The contract changed |
| OTHER-58 | The test's changes do not overlap. Of two that do, the later can still be rejected. The contract changed |
| WRONG-7 | Ended only for requests with `expected_revision`, which the CLI and the Java client send |
| WRONG-29, WRONG-62, WRONG-71 | No file is dated, and an edit never wins. The tests make no rename or `chmod`, as no code reads those |
| LOSS-54 | The five seeds now have other schedules. `IntermediateStartTest` is the evidence |
| CRASH-10 | The test shows that the directory's version rises. Only `tools/upgrade/check_restart.py` shows that the old release then refuses it |
| HANG-98 | `FeedSliceTest` has no large result. `LargeResultTest` covers reading one from a peer |
| LOSS-38 | Covered. A fork that e15b2a44 itself made just before the upgrade has no test and no row |

## The simulator's monitors

The checker did not change. These exemptions could hide a violation when they were reviewed:

| Monitor | Gap |
|---|---|
| `MovedTailMonitor`, `MovedWrites` | A moved write is compared by its client id and sequence only. Its request is taken from the feed, and its response is dropped, so a wrong `moveCommand` passes |
| `LogMonitor` | After an accepted loss, an election by all replicas forgets the earlier winner of its own term |
| `FeedCheck` | It excuses a deletion by the smallest replica's limit, and not by the logged retention index |
| `PeerMarkMonitor` | It skips every reply before a start's first heartbeat |
| `RollbackAudit` | It does not bound the age of an excused loss, so only scripted tests check the commit window |
| `OperatorMonitor` | It checks no read of the policy in a run with a recovery |
