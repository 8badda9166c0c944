# Figures after grants, conditional commit, admission and paging

Default settings on `paired.yaml`. Every run was valid and linearizable, with no unknown outcome. Latencies are in ms. The changes were not measured apart.

## Beside 30b2e9ac

Three alternating runs of a1ac7c9b on 32 AMD EPYC cores. The host disturbed the first run of 30b2e9ac.

| `follow-the-sun.yaml --time-scale 0.15` | 30b2e9ac | a1ac7c9b |
|---|---|---|
| CPU s per million | 141, 119, 121 | 151, 151, 140 |
| Settled write p99, Tokyo | 44.3, 38.8, 39.0 | 39.7, 39.9, 39.6 |
| Frankfurt | 29.4, 24.6, 24.7 | 25.8, 25.7, 25.8 |
| Virginia | 84.3, 82.2, 81.5 | 81.7, 82.4, 81.8 |
| Whole-sale write p99 of the three, median | 246, 268, 119 | 162, 237, 102 |
| Settled mean of all operations | 68.4, 67.8, 67.9 | 56.4, 56.5, 56.4 |

**CPU time rose by 25%.** The guess from the simulator's counts of messages and fsyncs had been a few percent for each mechanism. The cause is untraced.

| `stampede.yaml`, a1ac7c9b alone | Write p99 | Read p99 |
|---|---|---|
| Tokyo's opening | 57, 46, 43 | 55, 46, 42 |
| Frankfurt's | 60, 45, 38 | 73, 63, 48 |
| Virginia's, unannounced | 178, 177, 176 | 203, 185, 198 |

The worst second's p99 was 291 to 317. The leader reached Virginia after about 0.6 s.

## Single runs of 48517622 on a Xeon

| Workload | Result |
|---|---|
| `stampede.yaml` | The openings' write p99 was 44, 36 and 176 |
| `two-sales.yaml --time-scale 0.4` | Settled write p99 160.6 in Tokyo and 107.5 in Frankfurt; median reads 34.8 and 22.8; mean 60.8; 161 CPU s per million |
| `failover.yaml --rate-scale 5 --time-scale 0.45`, write outages in s | Leader killed 0.55, 0.40, 0.50; paused 0.89, 0.80, 0.82; region killed 0.55, 0.42, 0.39 |

After Tokyo's two replicas restarted, its writes stayed at 215 ms for 7 s. That is untraced.
