# Overlapping the cache misses of writes

## Problem
At 500,000 operations a second, every replica's execution thread took 0.37 cores: 3.7 µs for each write, and the cluster's largest cost.
The profile was flat, and about half of it was loads that miss every cache. The target was half of the CPU time and of the allocation.

**The target is missed.** A write takes 34 to 40% less time, and allocates 32 to 35% less.

## Conditions
    java @distribution/jvm/common.options @distribution/jvm/replica.options -Xmx3g -Dsunlog.populateHeapFirst=true \
        -cp CLASSES io.sunlog.simulator.benchmark.ApplyBenchmark SURGE 12 SEED 0

`ApplyBenchmark` now pages, and has a clock, a budget, the order index and a heap in huge pages. Three quarters of its writes come from one region's sessions, which keep the results of their writes in flight. Its profile then has the proportions of a running replica's.

The machine was shared, and one build's thread CPU time varied by a factor of 2 between runs. So a temporary driver loaded the builds into one process, each in its own class loader, and gave each entry to all of them in rotating order.
Two copies of one build then agreed within 1%, but two builds changed places by up to 5% between runs. **A gain below 3% is not established.** All builds printed equal checksums of results, due commands and snapshots in every run.

## Roofline
Random loads in 256 MB to 1 GB of huge pages, from C:

| Loads | ns for each |
|---|---|
| Each depends on the previous one | 160 to 340 |
| Independent, in a minimal loop | 9 to 14 |
| Independent, with 10, 25, 50 and 100 more instructions in the loop | 23, 39, 76, 109 |

Java has no prefetch instruction, and a load overlaps only with those within about 190 instructions of it. **In a loop that misses, every instruction therefore costs 1.2 ns.**
With its barrier and its null and bounds checks, following one reference takes about 10. The earlier loops had 60 and more, which is probably why [two earlier attempts](apply.md#what-failed) gained nothing.

By a count in the code, a write needs about 12 cache lines of its session and 25 of its event. Fully overlapped, they take 0.45 µs.

## Design
`ExecutionState` announces each group of 64 commands to the sessions, and through `StateMachine.prefetchCommands` to the inventory. Both follow one reference in each loop, for all commands. The inventory keeps the decoded commands and their events for `apply`. An eviction clears the event there, so that neither a change nor the heap account misses it.

## Each change
Each row is the change of CPU time against the row above it, in the same process.

| Step | Change |
|---|---|
| One loop for each reference of the sessions | -7% |
| The inventory's events, pages and seats in the same way | -9% |
| A record page is one array, and a removal moves the older records | -5% |
| Recent holds in a table by id, instead of sorted arrays | 0%; it is less code |
| No lock without a reader, one reading of the clock for 16 commands, release stores, and no copy of a result that no client awaits | -2% |
| A shared writer for records and results, and no second string for a buyer | -2%; 270 bytes less |
| The event that the prefetch found, and its id's string | -3%; 80 bytes less |
| The sessions' loops cut to about 20 instructions, and their links in one array | -6% |
| The inventory's loops cut in the same way | -4% |
| A table's last page outside its list, and two cache lines that the sessions' loops had missed | -5% |
| The sessions' objects also in one array by slot | -1 and -5% |
| The loops' arrays are reused | +1%; 80 bytes less |
| **No check of an array's length in the loop that collects the owners' loads** | -5% |

The last row undid a loss that had come in meanwhile, so the rows do not add up. That one check read the array's header in a long loop.
Removing stages from a late version cost 4 and 8% for pages and seats, 5 and 6% for the seats alone, and 0 and 1% for the expiry slots.

Not measured: a batch's queries are read in one loop before they are answered, and a command's feed keys take one pass.

## What failed
| Attempt | Result |
|---|---|
| Groups of 32, or of 128 | -1%; 0 and +3% |
| Loading each distinct event of a group once | 0 to +4%, together with the expiry slots |
| Section names in three arrays instead of a hash map | 0 and +4%, although the lookup left the profile. Colliding names would also have made it quadratic |
| A string constructor for ASCII | 0 and -1% |
| A second method that loads the events of 50 queries | 630 and 766 ns for each query without it, 661 and 664 with it |
| The JVM's default trap limits | **-13, -17 and -18%**. With limits of 1, -9 and -12%. [They slow an opening](cpu-after-grants.md), so the options stay |

Wrong guesses:
- That paging, the heap account and sessions in pages had made applying slower. On the former benchmark, with three seeds, 30b2e9ac took 4.1, 4.6 and 4.2 µs, 0.1.0 took 4.3, 4.7 and 4.6, and 4ffb140a 4.4, 4.1 and 4.6. These ran as processes side by side on two cores, in small pages.
- That mispredicted branches limited the overlap. It was the length of the loops.
- That the misses were most of the time. About 60% of what remains is instructions.

## Results
µs of thread CPU time for each write, at 4ffb140a and at cb35a083. The first two rows have three new seeds each.

| Traffic | Before | After | Bytes allocated |
|---|---|---|---|
| `SURGE` | 3.50, 3.86, 3.35 | **2.29, 2.49, 2.11** | 1,101 to 751 |
| `UNIFORM` | 3.98, 5.02, 3.61 | **2.54, 3.01, 2.24** | 1,310 to 858 |
| `EXPIRING` | 5.22 | 3.82 | 1,334 to 930 |
| `HOT_EVENT` | 2.02 | 1.49 | 852 to 618 |
| `PIPELINED` | 2.21 | 1.71 | 1,177 to 802 |
| `SURGE` in entries of 2 commands, with the events' creation | 5.15 | 4.42 | 2,783 to 2,442 |

The last four rows are single runs without the last step. Snapshots cost 5 to 21% less, together with changes to paging. In one pair of runs of nine replicas at 500,000 a second, the execution threads fell from 4.05 to 3.1 cores, without the inventory's shorter loops and with other changes.

An inventory's table of recent holds has 512 kB instead of 208, and each session slot takes up to 12 bytes more.

## What stands in the way
| Part of the remaining time | Obstacle |
|---|---|
| 30%: the loops that wait for memory | About 37 cache lines for each write, at 15 to 20 ns. Fewer lines need an event's tables, and a session's results, in one array each |
| 40%: decoding, the inventory's rules and encoding | Strings, records and their validation. Applying from the bytes would need a second implementation of every rule |
| 15%: the sessions' rules and the group's loop | |
| Up to 7% when holds last longer than 16,384 entries | They move to a tree map |
| 4%: buyer indexes | A new event could defer its index as a loaded one does, but its first searches would then pause for milliseconds. Not tried |

Applying events in parallel was not built. It lowers no CPU time, and one thread takes 2.1 to 2.5 µs in the benchmark.
