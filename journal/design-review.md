# Design review

A model that had not written the code asked two questions. Can a newcomer find each rule of the
protocol in one place? Can a write be followed from socket to disk to answer?

It read the largest files, the gateway's and the leader's part of the write path, the recent changes
to production code, and most of the manual. Scripts covered the whole tree: method names, the list of
all words, methods without a caller, repeated lines, and every identifier and link in the docs. The
docs' limits and timeouts were compared with the constants. Measured figures were not measured again.

## Findings

The rules were easy to find: a package for each, with `Replica.dispatchMessage` as the index. The
exception was the commit rule, 10 lines in the middle of a 426-line class, much of it about sending.

The write path was not. Its description named no class for the socket, the disk or the answer, and
the threads were listed on two pages, neither complete. `docs/architecture.md` now has one table for each.

## Files with two jobs

| Class | Lines before | After | Moved to |
|---|---|---|---|
| `Replicator` | 426 | 273 | `AppendSender` |
| The simulator's `FaultInjector` | 443 | 178 | `NetworkFaults`, `MachineFaults`, `FaultScheduler` |
| `ProcessMonitor` | 376 | 283 | `PromotionMonitor`, `ElectionMonitor` |
| `Benchmark` | 370 | 151 | `LoadRun`, whose regional mode is a constructor parameter and no longer a mutable field |
| `BenchCommand` | 379 | 286 | `BenchRunner`, `ReportOutput` |
| `LocalCluster` | 383 | 277 | `LinkControl`, `DataCopy` |
| `ProtocolLoop` | 365 | 327 | `RequestIntake` |

Seeds 1 to 3,000 gave the trace digest `2c32aa3853ce8f38` before and after the first three splits.
A digest cannot show that a monitor still fires, so five planted bugs ran on 100 seeds each:

| Bug | Failing seeds |
|---|---|
| `election-quorum-5` | 42, `INVALID_ELECTION` |
| `wiped-replica-votes` | 37, `LEARNER_COUNTED` |
| `rollback-not-detected` | 21, `INVALID_PROMOTION` |
| `damage-ignored` | 5, `INVALID_PROMOTION` |
| `vote-in-start-term` | None, as before: only its scenario catches it |

## Other fixes

- Repeated logic: the check of a run's errors, the monitor's record of unanimous terms, and three
  copies of the tests' command runner (`Execution`). Dead code: `InvariantViolation.getKind`.
- Wrong statements: a flush makes 4,096 conflict tests, not 16,384; a history block has 128 KiB, not
  256; two formats are at version 2. Three scenario classes were missing from their table.
- Vocabulary: victim became target; sound disk, intact; obstacle, refusal reason; in step, in sync;
  hostile controller, random; judged, validated or evaluated; price, cost. So did single uses of
  rival, anew, doctored, outwaits and others.

## Left as it was

| What | Why |
|---|---|
| `Replica`, 388 lines | It constructs the parts and routes each input. A split would put the index of the protocol into two files |
| `Router.adjustDelay` in the gateway | It is about announcements, not routes; too small for a class |
| The command size check in both `RequestIntake` and `Gateway` | The first precedes the queue, and the second covers every host of the core |
| The list of writes in both `Role` and `WriteIdentity` | A new operation must need the admin role until someone lists it |
| Repeated picocli annotations | Declarations without logic |
| Lines that the checker's model shares with the server | The model is independent on purpose |
| "Vouch" | It is in an event name, and so in metrics and logs. The protocol page defines it |
| `setEventLoopGroup`, `setListenAddress`, `setFeedRetention` | Documented public API, but no test calls them |
| The manual's length | Its pages are mostly reference tables. Only repetitions were cut |

## A second review

Another model read the last 150 commits' changes to `bench`, `cli`, `controller` and all tests.

| Finding | Result |
|---|---|
| `bench --dir` of a stopped cluster created its events on another cluster with the same ports | Refused, as by the other commands |
| The HTTP request head is written without Netty's validation | Tokens were validated and users' text escaped already. `Endpoint`'s constructor now validates the host too |
| Sections are encoded without reflection, so a new field could be omitted | Not a fault: with a field added to both messages, both writers' tests failed. The reader falls back to reflection |
| A replica's JVM options were listed twice | Argument files in `distribution/jvm` |
| Two copies of the shutdown hook, of which one could throw during a shutdown | `ShutdownHook` |
| `AdaptiveController`'s failover state | `Failover`. The scores of 30 test bed scenarios are identical |
| The manual | Timing tables became ranges, and repeated lists became links. Three statements were outdated: the cost of TLS, a leader's restart, and the strategies that can be pinned |

Left: `PhaseStatistics` queues samples without a bound; `BenchOptions` has 11 positional components; `bench-merge` does not compare
the parts' `--connections`, `--warm-up` or `--set`; `RegionalRunTest` needs its set-up to end within 10 s; and two test benchmarks define
the same occupancies.
