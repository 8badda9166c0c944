# Loads of old events

## Problem
On 240 million seats, with 400 requests a second on old events beside the main job, the replicas took 96% more CPU time than on a small state, against a target of 10%.
A restarted replica was ready after 11 to 18 s, against 5. Half of those requests go to events of 60,000 seats, which store 1.05 MB. Four fifths list one order, and a fifth sell a seat.

## Where the time went
CPU seconds of nine replicas in 18 s of `tools/large_state.py --seats 240000000 --old-rate 400 -- --workload workloads/one-sale.yaml --warm-up 10`, on 22 cores, one run each:

| Threads | Before (4ffb140a) | After steps 1 to 5 | The same code on 120,000 seats |
|---|---|---|---|
| Loads for writes, with the commit position's thread | 26.7 | 13.1 | 0.9 |
| Loads for queries | 11.4 | 1.1 | 0 |
| The collector | 29.0 | about 4 | 1.6 |
| Protocol, execution and client loops | 88.3 | 73.4 | 68.1 |
| Snapshots | 2.6 | 2.2 | 1.8 |
| All | 191.9 | 125.7 | 104.0 |

The collector cost as much as the loads for writes. Loaded events stayed for seconds, so it copied and promoted them, and each major cycle marked the whole heap.
Two thirds of a load derived the seats' owners and the index by buyer. Manifests, the order index and the catalog were each under 1%.
At a restart, opening the catalog took 0.2 s and the sessions 0.6 s. The one thread for loads was then busy for 3.6 s of a replay of 4.5 s, a third of that in reads, and execution for 0.7 s.

## Steps
Microseconds of one thread for a request on an evicted event, with a warm page cache. Each figure is the best of eight rounds, from three alternating processes, whose results had one digest.

| Request | Before | Step 1 | Steps 1 and 2 |
|---|---|---|---|
| A list of one order, 60,000 seats | 2,547; 2,566; 3,661 | 71; 86; 92 | 68; 73; 67 |
| A buyer's list | 2,445; 2,559; 3,486 | 1,479; 1,189; 1,539 | 1,184; 1,456; 1,180 |
| A sale | 4,265; 2,638; 3,833 | 4,334; 4,212; 3,454 | 1,109; 1,584; 1,483 |
| A second sale before the next snapshot | 5,607; 4,534; 6,808 | 4,031; 2,997; 4,061 | 1,503; 1,030; 1,521 |
| A write that searches by buyer | 2,637; 2,479; 2,926 | 2,968; 3,367; 3,421 | 1,785; 1,584; 2,250 |
| A read of a seat | 2,892; 3,017; 2,945 | 3,721; 3,029; 3,854 | 2,562; 2,673; 2,121 |
| A sale, 2,000 seats | 111; 108; 126 | 119; 171; 119 | 58; 74; 72 |
| A sale, 1,000,000 seats | 46,803; 67,104 | | **74,510; 72,399** |

1. **Lists from stored pages.** `ColdReservations` answers lists as it did reads by id, now also from an event that has changed since the snapshot. The conflict test of such a list assumes that any check-in or expiry is the buyer's.
   A changed event's pages were read one at a time, each with a file and a buffer of its own: 9.7 MB of allocation instead of 3.2. Adjacent ones are now one range.
2. **Deferred owners and buyer index.** A load sets only the seats' bits, and allocates 1.5 MB instead of 3.2. The first read of an owner derives all owners; a search by buyer scans the records, and the eighth builds the index.
   `cold-reads-and-starts.md` rejected this because it moves the work to the thread that executes. So only events of up to 131,072 seats defer it. **Larger ones now take three passes instead of one, and load about a quarter slower.**
   The modelled sizes are unchanged, so the heap account is an upper bound as before.
3. **Probation.** If the state exceeds the resident limit, an event that has served one request is evicted after a sixteenth of the limit has been loaded, and so dies young. Without it, the young collections of nine replicas took 6.2 s instead of 3.8 in 18 s, in one run each, whose totals did not differ.
   The cost is a second load of an event that is used again soon. It then stays as before.
4. **The catalog** is decoded only up to the entry that is sought, and once for all resident events after a snapshot. It was not measured alone.
5. **Four threads load for writes.** A cold MiB took 5.1 ms on one thread and 2.1 ms on four. The gain for a replay was not measured alone.
   Only progress on the awaited load's own thread restarts the stall timer, or a hung read would go unnoticed beside other loads.
6. **An entry resumes after its own prefetch.** Its own request queued behind up to 256 later prefetches. Nothing is evicted while execution waits, so further prefetches were skipped, and a fifth of a replay's load time was then serial. It was not measured alone either.
7. **Loads make a snapshot due**, at 512 to 768 MiB. The interval counted log bytes and execution time, and a write of 100 bytes can load megabytes.
   This workload then saves one every 6 to 10 s instead of every 30, at about 0.12 s of CPU time each. It is a trade-off: see the results. A larger `MIN_REPLAY_LOAD_BYTES` gives the other design.

## Results
The command above with `--restart london-1`, and with `--seats 120000` and no old requests for the small state. Other jobs shared the host, and the commits also contain other work. All runs were linearizable, with no unknown outcome.

| Code | CPU s per million, large; small | More | Sale's settled write p99, ms | Ready after a restart, s |
|---|---|---|---|---|
| 4ffb140a | 263.8 (void for latency); not repeated, 138 to 141 earlier | About 89% | 52.7 | 13.5 |
| Steps 1 to 5 | 172.3; 146.8 | **17%** | 40.5; 38.4 | 6.5; 3.1 |
| All steps | 207.1; 153.2 | **35%** | 47.4; 38.6 | **3.3**; 2.8 |
| All, without probation and with one loading thread | 205.8 | 34% | 44.8 | 3.1 |
| All steps, at 24% and 5% of steal (void) | 187.8; 154.8 | 21% | 232; 77 | 8.2; 4.4 |

**The CPU target is missed, and the restart's is met in these runs.** There is one run for each row, not three alternating pairs.

- The rise from 17% to 35% is not explained. Of its 14 s in 18, snapshots' threads have 0.7, the compiler 4.7 and the protocol threads 3.2; threads that no step touches rose too, and the host was busier.
  Step 7 is the suspect, as it makes the snapshot's code hot. Two pairs with and without it, on three replicas and overloaded cores, contradicted each other: 54 against 83, and 82 against 63. Two of three runs without it collapsed, with 523,371 and 337,554 unknown outcomes, at a load average of 80 to 120 on the host.
- Step 7 stays because it alone bounds the replay. In those pairs a restart took 6.5 and 2.8 s with it, and 31.9 and 12.0 s without.
- The restarts of 3.1 and 3.3 s are favourable. The old requests go on for some seconds after the benchmark, so the last snapshot left only them to replay. At the rate of steps 1 to 5, a kill just before a snapshot would add about 1.5 s.

## What stands in the way
10% is 1.4 ms for each old request over all replicas. A fifth are writes, which nine replicas load, so a load may take 0.5 ms if all else stays. It takes 0.94 ms on average over both sizes.
In a follower's profile, 19% of a load was system calls, 23% the scan for seats, 16% the pages' headers, checksums and copies, and the rest waking the thread and finding and adopting the event.
Reading and verifying the bytes alone is 0.2 ms, so no faster parser reaches the target with a margin. The load must read less.

That needs each event's sold seats and a directory of its pages in the snapshot: about 10 KB to read instead of 1 MB. It was not built. It changes the bytes of every stored event, old ones gain nothing until they are rewritten,
each snapshot of a very large event rewrites its bitmap unless that is split, and an event that is partly resident needs its own rules for misses and repairs.
The same design would end HANG-373. **Neither that nor HANG-190 is ended by these steps**: both still load whole events, in half the time up to 131,072 seats.

## Wrong guesses
- That snapshots, their manifests or the order index grow costly with the state. A snapshot took 0.28 s on both states, mostly for the million sessions.
- Counting an event's cached answers by a pass over all 256 was a quarter of a cold list. A map counts them now.

## Tests
`ColdReservationsTest`, `DeferredIndexTest`, `ProbationTest` and `StateLoadsTest`.
