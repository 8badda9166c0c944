# Figures after the speed changes

Each comparison alternates its two sides on a virtual machine of 32 AMD EPYC cores, with one new seed for each pair. Every history was linearizable, with no lost or repeated write.
Triples are Tokyo, Frankfurt and Virginia, in ms. CPU is the replicas' seconds for each million operations. Rows are in the order of the runs.

## The main job
`follow-the-sun.yaml --time-scale 0.15`, on the development machine, with at most 0.7% steal time. All runs are valid, with three leader moves and no unknown outcome.

| Seed | Commit | Settled write p99 | With the opening | CPU |
|---|---|---|---|---|
| 7101 | 1b393998 | 37.1, 25.1, 82.0 | 159, 236, 101 | 155 |
| | 4cc1d4d1 | 37.2, 24.9, 81.3 | 159, 236, 101 | 155 |
| 7102 | 1b393998 | 37.6, 24.7, 81.3 | 159, 236, 101 | 160 |
| | 4cc1d4d1 | 36.8, 24.4, 81.3 | 158, 236, 101 | 150 |
| 7103 | 1b393998 | 38.5, 25.4, 81.7 | 159, 236, 101 | 157 |
| | 4cc1d4d1 | 38.1, 25.9, 81.1 | 159, 236, 101 | 157 |

No p99 rose by more than 0.5 ms. The fourth leader move of [earlier runs](main-job-after-the-fixes-since-0-1-0.md) did not recur.

## 500,000 a second
`surge.yaml --rate-scale 12.5`, on a machine that ran nothing else. No run had an unknown outcome.

| Seed | Commit | Steal, % | Settled write p99 | With the opening | Worst second | CPU |
|---|---|---|---|---|---|---|
| 6201 | 1b393998, void | 1.4 | 61.6, 48.4, 100.0 | 396, 370, 128 | 877 | 35.6 |
| | 0d0bbf37 | 0.1 | 51.8, 39.3, 93.8 | 165, 266, 120 | 449 | 29.2 |
| 6202 | 1b393998 | 0.1 | 52.2, 36.8, 94.2 | 172, 266, 121 | 377 | 33.4 |
| | 0d0bbf37 | 0.1 | 52.3, 36.6, 94.4 | 165, 265, 121 | 389 | 29.4 |
| 6203 | 1b393998 | 0.0 | 50.3, 35.9, 93.1 | 164, 263, 118 | 412 | 31.8 |
| | 0d0bbf37 | 0.8 | 50.7, 40.9, 95.9 | 165, 293, 120 | 533 | 27.5 |

The gain is 12 to 18% in each pair. A distant region's median read is 4 to 7 ms slower, and the settled mean of all operations 0.4 to 0.9 ms.

## SOFAJRaft at 200,000 a second
`surge.yaml --rate-scale 5` at a1c44088, on a machine that ran nothing else. SOFAJRaft had `leader=best`, `ReadOnlySafe`, `write_delay_ms=2`, `read_delay_ms=1` and `event_loops=4`. All runs are valid, with no unknown outcome.

| Seed | System | Settled write p99 | With the opening | Settled mean of all | CPU |
|---|---|---|---|---|---|
| 6101 | SOFAJRaft | 165, 104, 481 | 167, 174, 425 | 187, 127, 125 | 68.2 |
| | sunlog | 42.4, 28.9, 86.2 | 161, 242, 106 | 50, 40, 82 | 59.4 |
| 6102 | SOFAJRaft | 164, 103, 482 | 164, 201, 426 | 187, 126, 127 | 64.8 |
| | sunlog | 43.0, 29.6, 86.3 | 160, 243, 106 | 51, 40, 82 | 59.8 |
| 6103 | SOFAJRaft | 163, 103, 669 | 164, 259, 621 | 187, 127, 128 | 64.9 |
| | sunlog | 42.9, 29.1, 87.0 | 221, 245, 106 | 50, 40, 82 | 55.6 |

The settled p99 is 3.5 to 5.6 times lower, but the CPU time only 8%, and Frankfurt's unannounced opening is slower. SOFAJRaft was not run at 500,000, or through the faults below.

## A region's return
One valid run of `region-return.yaml` with seed 7201, on the development machine, with the product code of 0d0bbf37 and no unknown outcome. Writes stopped for 0.43 and 0.50 s at the kills. The sale's write p99 in each second from the processes' start:

| Region | Without a fault | The survivors | Seconds 0 to 9 | Seconds 10 to 19 |
|---|---|---|---|---|
| Frankfurt | 29 | 108 | 116, 117, **136**, 123, 125, 125, 116, 77, 68, 42 | 33, 33, 33, 29, 38, 31, 34, 31, 27, 27 |
| Tokyo | 41 | 224 | 227, 228, 240, **262**, 233, 240, 240, 249, 228, 90 | **194, 115**, 49, 54, 48, 55, 48, 43, 55, 42 |

Tokyo's leader returned 11 s after the start.

## A restart of all replicas
`restart-at-peak.yaml`, on a machine that ran nothing else. All six runs are void, as the backlog made the generator 126 to 1,276 ms late. The outage counts from the processes' start, and Tokyo's gap from the kill.

| Seed | Commit | Steal, % | Write outage, s | Tokyo's gap, s | Unknown of 12 million | Worst second from 10 s after the kill, s |
|---|---|---|---|---|---|---|
| 6301 | 1b393998 | 0.7 | 8.5 | 6.8 | 1,531,227 | Timeout |
| | ad3c5c14 | 0.1 | 6.3 | 7.2 | 0 | 2.8 |
| 6302 | 1b393998 | 0.2 | 7.4 | 8.4 | 1,935,361 | Timeout |
| | ad3c5c14 | 0.1 | 5.9 | 6.8 | 0 | 3.5 |
| 6303 | 1b393998 | 1.0 | 9.0 | 8.4 | 1,965,675 | Timeout |
| | ad3c5c14 | 0.1 | 6.5 | 7.4 | 0 | 2.5 |

`PeakLoadTest.test_writes_resume_within_10_s_of_a_restart_of_all_replicas` passed once on the development machine with the same code, so with no unknown outcome.
