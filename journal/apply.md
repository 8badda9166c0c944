# Applying writes, conflict tests and feed pages

## Problem
A million operations a second are 200,000 writes, which every replica applies on one thread. At the
5 to 10 µs of [the roofline](roofline.md) that needs up to two cores. The target was about 2 µs.

## Conditions
`ApplyBenchmark` replays entries of 200 commands through `ExecutionState`: 30,000 sessions, 2,360 events,
and 4 million writes that leave 286 MB of state. It reads 4 MiB of other memory before each entry. The
runs used the replica's JVM options and a heap in huge pages, with six processes side by side on an
8-core virtual machine. Figures are µs of thread CPU time for three seeds. Old and new builds printed
equal checksums of all results, snapshots and conflict verdicts in every run.

## Roofline
A write needs about 10 cache lines that the previous one did not: the session's bucket, record and
result, the event, the seats' bits, owner and counts, and the end of a page. One after another, at 0.15
to 0.25 µs, they take 1.5 to 2.5 µs. The instructions take 0.5 µs (`OperationBenchmark`, warm, without
sessions). So 2 µs needs few further misses, and 1 µs needs most of them to overlap.

## Applying
| Each step adds | surge.yaml | Uniform over events and seats |
|---|---|---|
| Batch entries. The release's session prefetch had gone with the old loop | 3.24, 3.26, 3.22 | 4.06, 4.33, 4.50 |
| Mutable sessions, copied at their first write after a capture | 3.11, 2.76, 2.81 | 5.01, 4.90, 4.50 |
| Seats in four arrays for each event, shared layouts, no capturing lambdas in `Event` | 2.92, 2.79, 2.74 | 3.50, 3.93, 3.95 |
| **The sessions of 64 commands loaded in three short loops, and no lambda for the execution** | **2.16, 2.18, 2.25** | **3.51, 3.51, 3.24** |
| Not kept: the inventory's state loaded in the same way | 2.25, 2.42, 2.35 | 3.10, 2.89, 3.17 |
| Not kept: that with the JVM's default trap limits | 2.33, 2.23, 2.07 | 3.02, 2.75, 2.93 |

Mutable sessions alone are within the noise for 30,000 clients. They are for the first row below.

| Variant | Before | After |
|---|---|---|
| One session with 1,024 writes in flight | 3.84, 3.37, 4.36; 9.2 kB allocated | 1.50, 1.72, 1.91; 1.0 kB |
| Uniform, and half of the holds expire | 3.21, 4.00, 3.36 | 3.18, 3.45, 2.60 |

Other threads add 0.1 µs for snapshots every 400,000 writes, and 0.2 to 0.4 µs for the collector (0.3 to
0.45 before; about 1 with expiries). That includes marking the benchmark's own log. Finding due holds takes
the leader up to 0.04 µs for each write.

### In a running replica
Three replicas and the generator shared the 8 cores, with 99% writes. JFR's CPU time samples in
`applyEntry` were 0.30 to 0.35 of a core in four runs at 100,000 writes a second: **3.0 to 3.5 µs, so the target is missed.** One
thread would be 60 to 70% busy at 200,000, so parallel execution by scope was not built.

Three of those runs had 4.5, 9 and 12% unknown outcomes, so their cost for each executed write may be that much higher.
With 200,000 offered, that machine answered 134,000 and the rest were unknown. Applying used 0.4 of a core,
and no replica more than about 1.2. The cause was not sought. These runs were linearizable, and void for latency.

### What failed
- **Prefetching the inventory**, for the second time ([capacity](capacity.md)). A new state machine method
  decoded 64 commands and loaded events, tables, pages and seats, one level for each loop. Alternating
  by entry within one process, none of five depths beat decoding alone on surge.yaml: 1.49 to 1.56 against
  1.47. Uniform traffic gained 4% there, and 11% above. That does not pay for a wider interface.
- **Applying from the batch's bytes** was not built. Decoding is 9% of the profile, and it would need a
  second implementation of every validation rule. A write still allocates 0.9 kB.

The remaining profile is flat. Its largest lines, at 5 to 6% each, are creating strings, finding the
event, finding the section, and storing the owner.

## Pending writes and conflict tests
The benchmark showed a larger cost than applying: adding a write to a pending set and removing it, on the
same thread. It went through a tree map and several hash maps with boxed keys.

Writes leave in the order in which they came. So the lists are now links in one ring of longs, which end
where the ring ends, and a removal changes no list or table. Named seats are indexed by words of 64. The
next conflict test decodes and indexes new writes, on the thread that answers the query.

| Writes pending for 170 ms; two queries for each | Before | After | One hot event: before | After |
|---|---|---|---|---|
| Adding and removing a write | 4.42, 3.95, 3.86 | 0.07, 0.06, 0.07 | 3.00, 2.47, 2.23 | 0.09, 0.09, 0.09 |
| A conflict test; afterwards with the indexing | 7.00, 6.19, 6.09 | 2.20, 2.74, 2.91 | 5.95, 4.22, 4.23 | 2.97, 2.48, 2.75 |
| A query | 0.91, 0.80, 0.78 | 0.42, 0.53, 0.58 | 0.58, 0.46, 0.45 | 0.44, 0.35, 0.41 |

A test is still five times a query. A third of it counts the free runs below a range, and a quarter looks
up the owners of a range's seats. Comparing link numbers instead of reading old links was within the noise.

## Conversions
`TranslationBenchmark`, three pairs of runs on a busy machine:

| For each | Before | After |
|---|---|---|
| Request: parsing protobuf | 0.25 to 0.29 | Unchanged |
| Request: validating and encoding | 0.23 to 0.27 | 0.24 to 0.28: a table of the event id's characters gained nothing |
| Response on a stream | 0.85 to 1.05; 1.3 kB | 0.34 to 0.36; 0.3 kB |
| Feed entry, as protobuf | 1.7 to 2.0 | 1.5 to 1.6 |
| Feed entry, from there to JSON | 5.9 to 7.1 | 5.7 to 6.0, with decoding it again |

Half of the responses' time went to the 4% that are event summaries, with 60 sections each. The gain
includes the direct encoding of seats and ranges, and was not measured apart from it. In the running replica
a stream to one consumer took 2.0 µs for each entry, which is 0.4 of a core at 200,000 a second.

## Feed pages
A client event loop converted each page of 10,000 entries, for 70 ms as JSON, and every consumer could
use a core. Feed threads now encode the entries, a semaphore admits one or two of them, and the loop gets one
byte string. Streams have their own permits.

A replica with 4 cores took 500 writes a second while 16 consumers read pages without a break:

| Write p99 in ms | No consumer | HTTP | gRPC | Entries a second: HTTP; gRPC |
|---|---|---|---|---|
| cffc894, one run | 7.5 | 1,083 | 104 | 266,000; 741,000 |
| Encoding on bounded feed threads, one run | 7.4 | 8.4 | 14.3 | 132,000; 572,000 |
| **The page as one byte string** | 10.6, 5.7, 6.4 | 12.5, 7.8, 7.7 | 11.6, 9.8, 11.6 | 139,000 to 149,000; 636,000 to 784,000 |
| Not kept: a pause as long as the encoding | 8.1, 6.8, 3.3 | 13.2, 6.1, 6.6 | 12.3, 8.2, 8.8 | 122,000 to 191,000; 419,000 to 828,000 |

The target of 5 ms more holds over HTTP. Over gRPC one run of three missed it by 0.2 ms. The price is
half of the JSON throughput, and a small page waits behind the large ones that came before it.
