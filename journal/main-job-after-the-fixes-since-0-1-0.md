# The main job after the fixes since 0.1.0

**Question.** The heap's account, the edge's budgets and the cluster id's header all touch each request. What do they cost together?

**Method.** `sunlog bench --workload follow-the-sun.yaml --time-scale 0.15` on `paired.yaml`, alternately at 1b393998 and f57b19d1, on an otherwise idle machine with 32 AMD EPYC cores. All six histories were linearizable, with no unknown outcome.

| Pair | Commit | Settled write p99 in ms: Tokyo, Frankfurt, Virginia | With the opening | Leader moves | CPU s per million |
|---|---|---|---|---|---|
| 1, void | 1b393998 | 53.8, 40.0, 88.1 | 226, 247, 102 | 4 | 153 |
| 1, void | f57b19d1 | 52.0, 44.3, 96.4 | 239, 254, 120 | 4 | 157 |
| 2 | 1b393998 | 40.2, 26.5, 82.6 | 161, 237, 102 | 3 | 147 |
| 2 | f57b19d1 | 40.2, 25.9, 82.7 | 225, 237, 101 | 4 | 145 |
| 3 | 1b393998 | 39.4, 25.2, 82.4 | 161, 237, 101 | 3 | 141 |
| 3 | f57b19d1 | 39.7, 25.6, 82.4 | 223, 236, 101 | 4 | 145 |

In the first pair the virtual CPUs waited 357 and 492 s for the host, and the relay or the generator was over 2 ms late.

**Result.** The settled p99 and the CPU time are within the old commit's range.

**Not explained.** The new commit moved the leader four times in all three runs, and the old one in one of three. Each run with four moves has a p99 of about 225 ms for Tokyo's opening, instead of 161.
That fits a move to Europe during the everyday phase, before Tokyo's sale. The controller's code is unchanged, and these runs' reports were not kept.
