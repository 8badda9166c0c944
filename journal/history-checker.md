# The history checker: one sweep with a lazy replay

## Problem
The main job records 22 million operations. The check must be exact, take about a minute in a few GiB, and also be cheap on the simulator's histories of a few hundred operations.
The log gives the order of the writes. Each read still needs a position, and its `index` is not that position: a quorum read skips entries that cannot change its answer.

## Options
Only the last was built; the others were dropped on reasoning, without measurements.

| Option | Assessment |
|---|---|
| A general search over orders | Exponential in the concurrency, which is in the thousands. Kept as the test oracle for 16 operations |
| Compare each read at its `index` | Not exact. It raises false alarms on quorum reads if the index is taken as the position, and misses stale reads if it is not |
| Build a timeline for each seat and count, then search it for each read | Exact, but needs a versioned form of every kind of read, so a second model. 6 million range reads would probe 600 million timelines |
| Sweep invocations and completions in time order, and advance one model only when a completion requires it | Chosen. The model always stands at the lower bound of a newly invoked operation, so one plain sequential model answers every kind of read |

## Details that matter
- A read that does not match at its invocation waits on a trigger: its seat, the first differing seat of its range, or the held and sold counts of its summary. Otherwise an outage of 15 s would compare every waiting read after every entry.
- A failed search advances the model past states that later reads may validly see. Those reads are counted as ignored until the proven bound catches up. Otherwise one stale read would be followed by false reports.
- The sweep needs invocation order, but writers produce completion order. Each block's header has its smallest invocation time, and the reader merges sorted blocks. That is exact for any delay, where a fixed reorder window is not. Operations slower than 1 s go to separate blocks, so that one of them does not load thousands of others 15 s early.
- Executed writes are kept as 32-byte rows with hashes, because a resend or a reordered write can refer to an entry long after it was replayed.

## Measurements
`SyntheticSaleHistory`: 22,000,000 operations, 4,464,187 entries, 2,072 events, delays of up to 100 ms on each side of the execution and one in 1,000 up to 15 s. 32 logical cores with a load average of 15 to 20; Parallel GC.

| Run | Wall time | CPU time | Heap after the last collection |
|---|---|---|---|
| Check, `-Xmx3g`, with Flight Recorder | 67 s | 132 s | 950 MiB |
| Check, `-Xmx2g` | 59 s | 162 s | 990 MiB |
| Generate and write one part, unthrottled | 43 s | 110 s | |

The one part's writer took 510,000 operations a second, and blocked the generator for 4 s in all. At 400,000 a second, use several parts.
In memory, 300 operations (half of them writes) take 0.53 ms.

The sweep thread is the limit, and its profile is flat: replaying writes 40%, comparing reads at invocation 24%, registering writes 14%, merging blocks 10%.
Waiting reads were expected to dominate, and take 8%.
Not tried: normalizing and hashing writes on the decoding threads (about 14% of the sweep thread). Ten times this history would need about ten minutes and up to 10 GiB.

## A million operations a second
`surge.yaml` at `--rate-scale 25` leaves 93 million operations. Inside `sunlog bench` the sweep took 49 s for 6 million, which extrapolates to 13 minutes. Its time is cache misses, and grows with the operations in flight.

| Option | Assessment |
|---|---|
| Check each event as its own object | Not built. It proves linearizability, but not that the one log order respects real time across events, so it is less strict |
| Move hashing and merging off the sweep thread | Not built: a quarter of its time at most |
| Take the responses' indexes as a claimed placement, verify it in 16 partitions, and search only if that fails | Chosen. The partitions run the existing sweep, so no rule of the model is written twice, except the memory budget's comparison |

| Change | History | Before | After |
|---|---|---|---|
| Partitions | Two real runs of 6 million operations, 32 busy cores (load average 42 and 24) | 49 s | 19 s |
| The ordering thread keeps only the completions that will raise the bound, and a better hash of write ids (not measured apart) | Synthetic, 93 million, 4.1 GB; 8 cores, ZGC, 12 GiB | 279 s, 1,490 s of CPU | 184 s, 1,144 s of CPU |

One run each. Near the end, the heap held 4.5 to 5.4 GB after young collections.
A history with a violation still takes the sequential time.

The parallel check must never accept what the search rejects. The tests compare them on 3,000 mutated histories and on every planted violation.
Of three rules removed as a test, the tests missed one: that a read must have matched by its own completion. A read that understates its index now covers it.
