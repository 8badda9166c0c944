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

## After the testers' fixes and the move of the packages

The same method, with ecc5f597. The host was busier, and its wait fell from run to run, which favours the second of each pair.

| Run | Settled write p99 in Tokyo, Frankfurt, Virginia, ms | CPU s per million | Wait for the host's CPUs, s, with the failover run |
|---|---|---|---|
| 30b2e9ac, 1 | 42.7, 25.6, 85.4 | 120 | 210 |
| ecc5f597, 1 | 40.4, 26.6, 83.0 | 123 | 192 |
| 30b2e9ac, 2 | 38.7, 26.7, 81.6 | 114 | 44 |
| ecc5f597, 2 | 37.6, 24.2, 80.8 | 107 | 10 |
| 30b2e9ac, 3 | 38.0, 24.5, 81.0 | 112 | 3 |
| ecc5f597, 3 | 38.6, 24.5, 80.9 | 114 | 2 |

The quietest pair differs by 2% in CPU time, so the 5% above may be too high. `failover.yaml` at `--time-scale 0.3` followed each run. The longest write outage was 1.00 s after a kill and 1.29 s after a pause, against 0.99 and 1.29 s.
All twelve histories were linearizable, with no unknown outcome.

5,000 new seeds from 91,000,000 and 2,500 with `--profile rollbacks` from 92,000,000 then had four failures, all in the first group. None lost a committed entry or gave a stale read.
Three are `INCOMPLETE_FEED` (LOSS-141): in each, a replica whose expiry index is at or below the missing index lacks it, as do all others. The fourth is `INTACT_DISK_FLAGGED` (HANG-111). They were not traced.
