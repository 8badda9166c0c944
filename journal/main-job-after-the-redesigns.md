# The main job after the redesigns

**Question.** The commit gate, the periodic metadata write, the retention entry and the derived codec all touch the write path. Did the main job change?

`follow-the-sun.yaml` at `--time-scale 0.15`, default settings, on an otherwise idle machine of 32 cores. The runs alternated. All were linearizable, with no unknown outcome.

| Run | Settled write p99 in Tokyo, Frankfurt, Virginia, ms | CPU s per million | Wait for the host's CPUs, s |
|---|---|---|---|
| 30b2e9ac, 1 | 39.7, 25.2, 80.8 | 117 | 37.3 |
| 48dfdeb1, 1 | 39.1, 25.9, 82.9 | 123 | 9.7 |
| 30b2e9ac, 2 | 37.4, 24.0, 81.2 | 105 | 0.6 |
| 48dfdeb1, 2 | 37.5, 24.6, 81.2 | 111 | 1.3 |
| 30b2e9ac, 3 | 37.6, 24.9, 80.5 | 107 | 6.3 |
| 48dfdeb1, 3 | 38.0, 24.9, 81.2 | 113 | 0.8 |

The medians of the p99 differ by at most 0.4 ms, which is within the old code's range. **CPU time is 6 s per million higher in every pair, about 5%.** The changes were not measured separately.
The [codec](derived-codec.md) was estimated at about 1%, from a hot loop; its boxing and cold caches may cost more in the replica. A profile should come before any fix.

The coordinated restart from 30b2e9ac stopped writes for 4.6 and 4.9 s on that machine, with nine replicas and no lost order. The same script took 18.9 s with nine replicas on three contended cores.
