# Independent check of 0.1.0

A model that wrote none of the product listed its promises, and checked them with its own recorder and checker, `tools/audit/load`.
The checker's model of the inventory was written from `docs/reference/inventory.md` and the `.proto` files alone, and agreed with every logged result at its first run.
Only afterwards did the tester read a few lines of the inventory and of the `checker` module, to fix the first bug below.

    taskset -c 0-7 tools/audit/load/run.sh 14000 /tmp/audit 3

## Result

Two promises were broken, and both are fixed. No write was lost, repeated or reordered, and no read was stale.

| Broken promise | Reproduction | Fix and test |
|---|---|---|
| A hold, order or exchange is `wrong_channel` if its code is not for its `channel` | Give the channel `fans` a code. A hold with that code and `channel: public` was `ok`, and took a seat of `fans`. The name was dropped as the default before the comparison, in the product and in its own checker alike | 0bd29a32. `TicketRaceTest.aCodeDoesNotSellItsSeatsToARequestForThePublicChannel` |
| The feed has each write's request | Update an event with `group: ""`, and read the feed over HTTP. The entry had no `group`, so a consumer could not see that the event had left it. The same held for `opens_at`, `closes_at` and `region` | 7da470c5. `JsonResponseWriterTest.keepsTheEmptyTextWithWhichALoggedUpdateRemovesAField` |

The second showed in one page of 16,919, because few of the audit's pages use HTTP.

## Runs

Nine replicas on `topologies/paired.yaml` with default settings, three gateways, the archiver and the recorder shared 8 cores of a busy virtual machine.

| | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|
| Commit | Before both fixes | 0bd29a32 | 0bd29a32 |
| Offered requests a second, besides resends | 45,000 | 45,000 | 15,000 |
| Answers a second over all faults, outages included; duration | 41,010; 278 s | 41,649; 313 s | 14,157; 201 s |
| Recorded reads; writes | 10,460,475; 3,171,624 | 11,717,191; 3,479,524 | 2,740,226; 817,062 |
| Of those, `overloaded` or timed out | 1,647,421 | 1,596,634 | 302,704 |
| Executed writes; transactions among them | 2,596,240; 259,306 | 2,916,526; 291,030 | 681,801; 67,363 |
| Reads by leader; quorum; regional; stale | 8,307,502; 314,469; 158,685; 483,212 | 9,300,586; 575,267; 115,761; 551,977 | 1,724,111; 368,121; 294,618; 154,021 |
| Handoffs; configurations; grants | 40; 74; 308 | 44; 78; 314 | 45; 58; 310 |
| Longest write gap through a replica, with 7 available | 3.9 s | 4.9 s | 2.3 s |
| Violations | 8,565 answers matched no logged request. The 5 examined were the first bug, and none remained after its fix | The second bug, once | None |
| Alterations detected | 32 of 32 | 32 of 32 | 32 of 32 |

Each run has all of these faults, in an order that its seed decides. Leader moves and quorum changes race with those marked *.

| Fault | Targets |
|---|---|
| SIGKILL | The leader and its nearest follower*; a grant holder's region; all nine; two gateways and the archiver |
| SIGTERM | The leader |
| SIGSTOP | The leader's region*; a grant holder's region; a gateway |
| Partition | The leader's region*; a grant holder's region; the leader, one way*; Tokyo and Seoul, which are a replication quorum* |
| Lost disks | Empty: the leader and its nearest follower. Old copies: the leader's region |
| Slowness | The leader stalls for 400 ms of each second; its fsync takes 2 s |

## Promises

Counts are of seed 3. "Held" means that the record has no counterexample.

| Source | Promise | Verdict | Evidence |
|---|---|---|---|
| Brief | An acknowledged write survives any 2 crashes | Held | 3,053,516 answers are in the final log, with their results |
| | One linearizable history, also for quorum reads while the configuration changes | Held | 10,543,591 reads, and the order of 2,913,167 writes |
| | A retried write takes effect at most once, and is never falsely failed | Held | 375,820 skipped copies; 2,974 races of two writes for one sequence |
| | Writes resume within 10 s with any 7 replicas | Held | 134 gaps |
| | A quorum change that races an election loses or reorders no sale | Held | Five faults with concurrent changes. The timing is random, not aimed |
| | Replication quorums are at least 3, and election quorums at least 7 | Held | 11,258 statuses and entries |
| | No change of leader or quorum fails a request or lifts the p99 above 2 s | Held | Worst second's p99: 0.51 s at 10,000 a second, 0.72 s at 45,000, without a failed request |
| | 30,000 clients and 40,000 operations a second with 80% reads | Held | The sessions share 19 Java clients, so not 30,000 connections |
| | The controller follows the load, and does not flap | Not checked | It ran, but its choices were not judged |
| Guarantees | An acknowledged write is fsynced on 3 replicas | Not checked | A killed process loses no page cache |
| | Regional reads are linearizable, whatever happens to the holder | Held | 115,761 reads, and 294,618 with seed 4, whose lower rate lets more use a grant |
| | Lease reads; faults of clocks | Not checked | Leases are off by default, and all processes share a clock |
| | No double sale, and all seats or none | Held | Every result equals the model's; 233,619 refusals of a taken seat |
| | No early expiry; `expires_in_s` is a lower bound | Held | 232,431 answers about holds that expired |
| | A replica with an empty or old disk catches up before it votes or answers | Held | 4 returns, by their status and their answers. Votes were not observed |
| | A read's `index` names its state | Held | Every read |
| | The feed is in order, skips nothing, and stays readable through every replica | Held over gRPC; broken over HTTP, and fixed | A live reader of all 4.5 million entries, filtered pages, and 5% of the log at each replica |
| | Whether an event is in memory changes no result | Held | The inventory exceeded the memory for events by 10% |
| | SIGTERM hands off | Held | Only by the write gap |
| | Damaged files; the heap and budget limits; retention; backup files; `recover`; operators' changes at most once; pins and settings through restarts | Not checked | |
| Inventory | Holds, orders, refunds, exchanges, blocks, best available and the order of rejections | Held | 1,822,995 further results and expiries |
| | Transactions are atomic, also for reads | Held | 291,030 |
| | A buyer's limit in an event and in a group | Held | 84,318 refusals, while events joined and left groups |
| | Channels and access codes | Broken, and fixed | 184,970 refusals after the fix |
| | Transfers, and one check-in for each seat | Held | 255,751 |
| | A scheduled sale is not early, and is not missed | Held | 3,359 openings and closings |
| | The leader moves to a scheduled sale's region; validation; capacity limits; later pages of holds and orders | Not checked | |
| API | Conditional appends to named streams | Held | 144,818 |
| | A stale read is a committed state within its bound | Held | 551,977 |
| | A seat stream is exact at each index, also after a resumption, and starts current | Held | 83,700 updates of 534 streams |
| | Feed version 1; clock tokens; ETags; TLS and roles | Not checked | |
| Java client | Failover and retries keep a write's identity; `Rejected` and `Invalid` have no effect | Held | All three transports |
| | Retry budget, routing times and limits; the TypeScript client | Not checked | |
| Gateways | The same answers as a replica's, and a resend may go anywhere, also when one is killed or paused | Held | 711,844 requests |
| | Their drain, limits and tokens | Not checked | |
| Archive | A killed archiver resumes, and a restore has the state at the chosen index | Held | `--verify`, and 7,614 reads at two indexes |
| | A restore keeps recent results, and runs no later write of an old client id | Held | 5,930 resends |
| | `--to-time`, `--keep`, S3, damaged objects, and the new index range | Not checked | |
| Runbook | A replaced disk rejoins under load | Held | Ready within 90 s |
| | Rolling restarts by `restart_safe`; offline backups; inspection of a directory | Not checked | |

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| Default JVM options for the replicas | 7,000 to 12,000 answers a second: a dozen C2 compilers took the cores, and each restart begins again | C1 only |
| One generator thread that submits every millisecond | 17,000 a second. Most samples of it were in the wake-up of an event loop | Bursts every 20 ms, generated on each region's loop |
| The recorder on the replicas' cores | Answers fell to 25,000 a second for 20 s at a time | One core for the recorder alone, and huge pages. They were changed together, so their separate gains are unknown |
| Planned changes at the full rate, 15 s after a cold start (seed 1) | Tens of thousands of `overloaded`, and a p99 of 10 s | The promise needs spare capacity, so it is judged at 10,000 a second. The full rate is reported beside it, once the JVMs are warm. Only the start of that run's record was checked |
| A search for each read's earliest position in the log | Unfinished after 140 s of CPU time, because reads that wait for seconds were tried again at every write | The checker verifies a witness: the answer must be the state at the read's index, and at the highest index seen before it began. That implies linearizability, and it can be sharded |
| Sequential samples of the final feed | 100 s, from one round trip to the leader for each page | Eight readers for each replica |

Two checks were wrong at first, and demanded more than the manual. Another model, which wrote neither, later compared the replacements with the manual. Both match it, but the shortened manual had lost the 2 minutes, which are now in the guarantees.

| Check | False alarms with seed 2 | Replacement |
|---|---|---|
| A stream's first `index` is at least that of every acknowledged write | 3 | Its map equals the state at that write, as for a read. All 3 did |
| A restored cluster has every result up to its index | 1,594 old ones, which the memory limit may drop | It has those of the last 960,000 entries, the manual's 2 minutes at 8,000 writes a second. No dropped one was among them |

One alteration, of a missed schedule, went undetected at first. It removed a single opening; it now removes all of the rarely used events' openings, because a second entry for the same opening had probably replaced it.

## The repeats after the last fixes

Another model ran the unchanged audit on 10 cores, at 45,000 offered requests a second.

| Commit | Seed | Recorded reads; writes | Answers a second | Result |
|---|---|---|---|---|
| 53f91204 | 11 | 9,460,916; 2,760,366 | 41,940 | Failed: 499 of 4,810 resends to a restored cluster were `session_expired`. Nothing else was violated |
| fc0cbc31, with that fix | 11 | 9,504,218; 2,693,872 | 42,364 | Passed |
| 8385e223, the last change of the product | 12 | 9,015,332; 2,629,385 | 42,069 | Passed |

**A third promise was broken: a restore keeps recent results.** Above 64 MiB of results, each command drops its session's results from more than three million indexes ago. A restore continues at an index above 2^51, so a client's first resend got its result and dropped all the others.
No write ran twice, but its caller got `unknown`. The earlier runs probably stayed below 64 MiB. A restored session is sealed and cannot grow, so that trimming now skips it. Only this release seals sessions, so no old log replays differently.
The failed run's archive was restored again with the fix: 2,070 of its 2,298 results were kept instead of 689. The others match the number that are older than the limit.

The first guess was the small heap of a local cluster, but the heaps had 5 GiB. The second was [the sessions' new pages](sessions-in-pages.md), which had changed since the last passing run. The expired results' ages ruled out a limit: they began at 60,000 indexes.
