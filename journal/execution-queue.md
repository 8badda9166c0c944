# One owner of the state, and reads on several cores

## Problem
With the leader 168 ms away and `w` at 7, a 4-core gateway shed requests from 60,000 a second. Conflict tests took 39% of its protocol thread.
The [execution thread](execution-thread.md) started only at 100,000 executed operations a second, which a saturated thread never reached.
It took one batch at a time, conflict tests had to wait until it was idle, and every result returned through the protocol thread.

## Design
- One ordered queue holds every use of the state. The waits stay on the protocol thread, one for each batch: a read that needs
  index i is queued behind entry i. The executor therefore needs no waits of its own, and knows nothing of truncations or grants.
- Each quorum read waits for its whole position, and a conflict test can only answer it sooner, as a regional read does for a round.
  Tests can then be dropped at any time, which also covers truncations and a full queue.
- The thread is chosen from time spent, not from operations completed.

## Planned changes at one gateway
`tools/distant_leader.sh`, on a 32-core machine with load averages of 13 to 37. The gateway's four cores were not reserved, and it also streamed
the change feed to the checker. Each row is one run, and every history was linearizable. A star marks a run whose generator was over 2 ms late.
Between 33 and 45% of the writes were rejections in the first four runs.

| Build | Operations a second | Unknown | Worst second's p99, ms |
|---|---|---|---|
| The queue alone, with a sale of 42 s | 150,000 | 0 | 412\* |
| The queue alone, with events of 200,000 seats | 300,000 | 572,870 | timeout\* |
| With the gateway's batches, mutable sessions and reads on the client loops; 200,000 seats, profiler on | 300,000 | 0 | 1,229 |
| The same, with the workload's 60,000 seats | 300,000 | 0 | 672 |
| A later build, two new seeds | 300,000 | 0; 0 | 549\*; 590\* |

At 300,000 the four cores are nearly full: client loops 132% of a core, collection 63%, execution 34%, protocol 28%, compilation 29%, the feed stream 18%.
Only 6 to 13% of the reads are then regional, and the median read takes the leader's round trip, about 190 ms. At 150,000 it took 5 to 40 ms in most seconds.
The aim of 400 ms for the worst second is missed.

## Each change
These runs overloaded an 8-core machine: the gateway had two cores and 105,000 operations a second, and everything else shared six.
The generator was 14 to 23 ms late, so they only compare builds. The last two rows alternated, with the same seeds.

| Build | Unknown of 3.1 million | Mean read, ms |
|---|---|---|
| Before the queue | 484,065 | 4,428 |
| The whole new path, but conflict tests are never suspended | 108,080; 201,948; 0 | 1,039; 1,761; 566 |
| With the suspension | 28,737; 0; 0 | 657; 287; 389 |

The suspension's 20 ms and 200 ms were not tuned.

The queue alone, on `two-sales.yaml` on that machine, which was saturated at both rates:

| Operations a second | | Before | With the queue |
|---|---|---|---|
| 40,000 | CPU seconds for a million | 157, 164, 166 | 157, 160, 158 |
| | Mean read, ms | 287, 342, 347 | 149, 257, 182 |
| 12,000 | CPU seconds for a million | 569, 576 | 561, 571 |
| | Mean read, ms | 133, 161 | 173, 191 |

The last row is worse. A likely cause is that a thread that waits for a core also suspends regional reads.

## Reads on several threads
One process on 8 cores, without a network, applied batches of 50 holds and answered 200 seat and range queries after each. Events had a Zipf distribution.
The conflict tests ran against 5,000 pending holds. Thousands of operations a second: the median and the worst of five alternating runs.

| Events | Conflict tests | One thread | 3 query threads, a lock for each query | 3 query threads, a lock for each scope of a batch |
|---|---|---|---|---|
| 12 | No | 1,308; 1,239 | **1,686**; 1,276 | 1,090; 914 |
| 12 | Yes | 788; 573 | **893**; 788 | 562; 518 |
| 3 | No | **1,324**; 970 | 1,236; 1,114 | 933; 735 |
| 3 | Yes | **690**; 602 | 676; 586 | 408; 387 |
| 1 | No | **1,126**; 1,003 | 661; 641 | 557; 540 |
| 1 | Yes | **501**; 481 | 272; 264 | 289; 280 |

The writes alone allowed 1.3 to 2.9 million, which is the limit for any number of query threads.

Fewer, longer acquisitions were expected to win, and lost. Several threads also lose on one hot event. They are about even with one thread where
the hottest scope has 55% of the queries, so a batch in which one scope has over two thirds stays on the execution thread.

## Not done
- Execution is a package of `core`, not a module. It needs `core`'s entries, requests and sessions, and `core` calls it.
- A holder executes its neighbor's regional reads, and both protocol threads copy each query and answer. A permit would move only the answers to the
  neighbor, as the conflict tests need the holder's intents.
- Pending commands are indexed on the execution thread, which limits the rows with conflict tests.
