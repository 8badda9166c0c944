# Failover at 200,000 operations a second, against 0.1.0

## Question
Do the fixes of elections, recovery and admission since 1b393998 make a failover slower? They were measured at 575ea1f3.

## Method
`./sunlog bench --workload workloads/failover.yaml --rate-scale 5 --time-scale 0.45 --seed S`, with the seeds 68101 to 68103 for both commits.
The commits alternated, the older first, on an otherwise idle machine with 32 cores (AMD EPYC). No run was left out.
All six runs are valid and linearizable, with 22.9 million operations each, and no unknown, failed, lost or repeated write.

## Write outage, in seconds, by seed
| Sale | Fault | 1b393998 | 575ea1f3 | Change of the median |
|---|---|---|---|---|
| Tokyo | Leader killed | 0.532, 0.509, 0.487 | 0.489, 0.476, 0.476 | -33 ms |
| | Leader paused | 0.716, 0.716, 0.707 | 0.709, 0.699, 0.707 | -9 ms |
| | Its neighbour paused | 0.157, 0.155, 0.152 | 0.157, 0.158, 0.155 | +2 ms |
| | Its region killed | 0.484, 0.539, 0.526 | 0.506, 0.523, 0.573 | -3 ms |
| Frankfurt | Leader killed | 0.366, 0.367, 0.357 | 0.360, 0.349, 0.370 | -6 ms |
| | Leader paused | 0.630, 0.597, 0.655 | 0.613, 0.596, **0.855** | -17 ms |
| | Its neighbour paused | 0.033, 0.022, 0.024 | 0.026, 0.026, 0.027 | +2 ms |
| | Its region killed | 0.399, 0.414, 0.394 | 0.385, 0.380, 0.398 | -14 ms |
| Virginia | Leader killed | 0.409, 0.422, 0.437 | 0.410, 0.457, 0.459 | **+35 ms** |
| | Leader paused | 0.652, 0.640, 0.647 | 0.633, 0.680, 0.717 | **+33 ms** |
| | Its neighbour paused | 0.079, 0.075, 0.074 | 0.081, 0.080, 0.080 | +5 ms |
| | Its region killed | 0.386, 0.404, 0.403 | 0.399, 0.403, 0.432 | 0 |
| | Mean of the twelve | 0.404, 0.405, 0.405 | 0.397, 0.402, 0.437 | -3 ms |
| | Server CPU seconds for a million operations | 65.8, 67.5, 69.0 | 59.3, 58.2, 60.0 | -12% |

## Reading
Taken together, failover is no slower: the median of the runs' means is 0.402 s against 0.405 s. Over all 36 faults the mean is 0.412 s against 0.405 s.

It does not hold fault by fault. In Virginia, the medians after a killed and a paused leader are 35 and 33 ms longer, and above the older commit's range, although the ranges overlap.
The third run of 575ea1f3 is the worst of the six, with one outage of 0.855 s. Three runs cannot tell these from chance, and the logs were not kept, so no cause is known.
