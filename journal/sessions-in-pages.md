# Sessions as bytes in their pages

**Problem.** On `stampede.yaml` at 500,000 operations a second, a distant replica used 1.4 cores, and only 0.47 of them applied writes.
The collector took 0.36 and snapshots 0.21, of which 69% visited sessions. Each of the 600,000 sessions was two objects. Its first write after a snapshot copied both, and the copies lived long enough to be traced and moved several times.

| Option | Verdict |
|---|---|
| A larger heap, so that young collections are rarer | Measured below. It takes 3 GiB more resident memory, and does nothing for the snapshots |
| Snapshots at longer intervals | Not tried: a restart replays the interval |
| Each page as one array in the snapshot's format | Not built. One session can keep 1,024 results, and each write would move its neighbours |
| **A cell of 128 bytes for each slot, and an object only for a session that does not fit** | Chosen (`SessionPage`) |

A write decodes its cell into one reused `Session`, so the rules stay in one class, and the snapshot's bytes are unchanged. A page of 8 kB is copied at its first write after a snapshot.
An object that shrinks returns to its cell only after the next snapshot, so a busy client does not allocate at each write.

## Result
Nine replicas of 4 cores, as in [the main job's table](where-the-time-goes.md#set-up), in alternating runs. Figures are cores for each replica, averaged over all replicas and sales.

| `stampede.yaml --rate-scale 2` | All threads | Collector | Snapshots | CPU s per million answered | Unknown, % |
|---|---|---|---|---|---|
| Before | 1.42, 1.37, 1.27 | 0.23, 0.22, 0.21 | 0.12, 0.13, 0.12 | 33.0, 32.2, 37.8 | 2.9, 4.5, 24 |
| Cells | 1.26, 1.20, 1.26 | 0.11, 0.09, 0.14 | 0.06, 0.06, 0.09 | 29.3, 27.2, 29.5 | 3.3, 0.9, 3.8 |
| Before, with a touched heap of 4.5 GiB | 1.21 | 0.09 | 0.11 | 29.3 | 7.3 |

**The CPU time falls by about 12%.** The third run before the change had 40% steal on its gateways, and shed so much that it did less work. Only the first run with cells was checked; it was linearizable.

With 30,000 clients, most busy sessions are objects, and **execution costs 7 to 10% more**: 0.212 and 0.215 against 0.199 and 0.196, on `surge.yaml` with sales of 15 s at 240,000 a second.
All threads took 1.00 and 1.02 against 1.01 and 0.97. The main job took 112 CPU s per million after all changes, and 111 before.
