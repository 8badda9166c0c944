# CHECK-3: three gaps in the simulator's checks

## Found by
A review of the simulator's source (a model).

## Fix
| Gap | Now |
|---|---|
| The clients stopped before `LivenessCheck` | They run while the writes must resume |
| Any `IOException` was excused after a corruption | Only one that names a file with a flipped bit (`FailureExcuseTest`) |
| `PromotionMonitor` started at generation 0 | It starts at the disk's. No test shows the false alarm |

## Attempts
At first the clients also created sessions, which evicted the check's own from a tiny table (seed 1674). They now keep the ones that they have.

## Cost
The campaign's seeds take other courses.
