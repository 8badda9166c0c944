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
Nine replicas of 4 cores, as in [the main job's table](where-the-time-goes.md#set-up). Cores for each replica, averaged over all replicas and sales of `stampede.yaml --rate-scale 2`.

| Variant | All threads | Collector | Snapshots | Execution |
|---|---|---|---|---|
| Before | 1.42 | 0.230 | 0.120 | 0.343 |
| Cells | 1.26 | 0.106 | 0.064 | 0.326 |
| Before, with a touched heap of 4.5 GiB | 1.21 | 0.091 | 0.112 | 0.313 |

One run each. The last shed 7% of its operations, against 3% in the others, which lowers its figures.
