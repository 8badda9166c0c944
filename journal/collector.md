# The collector, the heap and the compiler

## Problem
ZGC's heap is shared memory, so it gets no transparent huge pages by default. With the options of
`serve`, it also grew from 8 MiB to the maximum before it collected: the independent check saw a 2.2 s
allocation stall with under 1 GB live.

## Collectors
Tokyo's sale at 40,000 operations a second, heaps of 1.5 GiB, one run each on a busy machine. CPU time
is that of a distant replica's protocol thread, in percent of a core.

| Collector | Before pacing | With pacing | Pauses |
|---|---|---|---|
| ZGC (chosen) | 43.5 | 24.6 | Not measured |
| G1, huge pages | 32.2 | | 31 to 38 ms, every 10 s |
| G1, huge pages, 32 MiB young, no tenuring | | 20.6 | 3 to 5 ms, twice a second: 1% of the time on each of three replicas, so it sets the p99 |
| Generational Shenandoah, huge pages | | 21.7 | Under 1 ms, but two polling threads use another 4.6 |

## Changes
- **`MADV_COLLAPSE` on ZGC's heap**, from a background thread. In one run, one replica of each of three
  distant pairs had it: their protocol threads used 18.5, 18.5 and 20.5 against 19.5, 19.8 and 22.3.
  Client loops gained nothing. It takes 4 to 8 s for 1.5 GiB here, and also touches the heap, so a
  restart gets a resident heap without waiting for it.
- **A soft limit that follows the live size.** A fixed one would make the collector run continuously
  once the state outgrew it.
- **No proactive collections.** They doubled the number of cycles on a busy gateway.

- **No uncommon traps** (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`). The optimizing compiler then
  also compiles branches that have not run yet, so that a first rejection or a new role does not send hot
  code back to the interpreter. Three alternating runs on an idle machine at d4a5971: the sale's write
  p99 was 39.8, 40.1 and 39.9 ms with these options and 40.7, 40.7 and 40.6 without, at the same CPU time.

## No gain
- Huge pages for the code cache with compact object headers: within 3% in the same paired comparison.
- Allocation is 87 MB a second on the leader and flat: no site has more than 7%, and the largest are
  protobuf builders. Nothing was changed.
