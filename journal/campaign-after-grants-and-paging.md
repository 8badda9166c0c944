# New seeds after grants, conditional commit, admission and paging

At a4fafca4: 3,000 seeds from 120000000, and 1,500 with `--profile rollbacks` from 121000000. None lost a write or gave a wrong answer. Three failed `LIVENESS`; replay them on that commit.

| Seed | Trace |
|---|---|
| 120000658 | Three replicas. One had a corrupt event that no peer could repair, and kept voting. The campaign then corrupted a second disk, so two of three needed a rejoin |
| 120000978 | Nine replicas. One of the seven that had to resume writes had a corrupt event, and stopped when a write reached it |
| 120002191 | Three replicas. A restarted voter and one other elected no leader for 12 s, beside a former leader with a longer log and a delay of 5 s. That resembles HANG-87; it was not confirmed |

The first two are outside the promise, which needs an election quorum with intact data. The campaign counts a disk as intact once its replica has started, but a start no longer reads the whole snapshot.
Its fault budget should count a corrupt data file until that is replaced. It does so now. The third seed [is HANG-90](last-outage-rows.md#hang-90).
