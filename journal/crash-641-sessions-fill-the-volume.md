# CRASH-641: the results kept for resends filled a small volume

**Found by** an independent tester, a model, with no fault.

**Symptom.** A replica with a heap of 5 GiB on a volume of 640 MiB sold to its disk budget, and then only extended a hold. Its snapshot grew from 140 to over 360 MiB, and the next save filled the volume, also after a restart.

**Cause.** The sessions' budget followed from the heap alone, up to 512 MiB. Every snapshot stores them, and the [volume's sum](volume-budget.md) can take room only from the feed.

## First fix
The leader logged a budget for the sessions of at most a sixteenth of the smallest volume, or 16 MiB if that is more. That is what fits beside the largest inventory.
A [reviewer](review-of-the-outage-fixes.md) objected that it lowered a documented limit on every volume below 8 GiB, also where a small inventory leaves the room.

## Fix
The sixteenth is now only the minimum. Above it, the sessions get what the sum leaves beside the stored inventory S. They store at most 57% of their budget, X.

| Use | Size |
|---|---|
| The data files, at their most compact | 9/8 (S + X) |
| The next snapshot | S + X |
| A spill | 9/8 S, of which it may take the reserve's 5% |
| The log | 96 MiB |
| The feed's minimum, the reserve, and what a file system withholds | 15% |

S is the inventory's size in the leader's latest snapshot, and its modelled growth since then. The leader logs a new budget when the present one no longer fits, or is an eighth too small. It is a value in the existing entry, so no version changes.

| Option | Why not |
|---|---|
| Count the sessions in the inventory's disk budget | They can still grow after sales have stopped, and resends would decide whether a sale is rejected |
| Use the modelled size as S | It needs no measurement, but is 2.3 times a usual inventory's stored size. On 2 and 4 GiB such an inventory would lower the limit although both fit |
| Lower the budget only once the sessions really take the room | A caller with small results would keep more. But the entries before the new budget run under the old one, and a write of 60 bytes can have a result of 2 kB, so a backlog can outrun the leader |

These were weighed by reasoning. The first fix had rejected the chosen one because results shrink during a sale. They do, but never below what that fix kept from the start.

## What is impossible
A heap of 5 GiB keeps up to 293 MiB of stored sessions. Each write can change them, and a snapshot stays until its successor is durable, so no volume below 586 MiB and twice the inventory holds that. 0.1.0 stopped there.
Between that and this sum, the limit falls for the sum's margins, mainly the log and the spill. 0.1.0 worked there only with a `log_retention` far below its default, or while the results stayed small.

| Volume | The full limit holds while S is at most | A usual inventory at its budget stores |
|---|---|---|
| 640 MiB | Never: two thirds of it at first | 70 MiB |
| 1 GiB | 60 MiB | 110 MiB, which leaves over two thirds of the limit |
| 2 GiB | 345 MiB | 225 MiB |
| 4 GiB | 910 MiB | 450 MiB |
| 8 GiB | Always | 900 MiB |

**Cost.** Up to about 35 more `memory_budget` entries while a small volume fills. Sessions that use their room lower the feed's size limit, as in any snapshot.

## Tests
`SessionDiskShareTest`, and `MemoryBudgetTest.volumeWithRoomDoesNotLimitTheSessions` and `sessionsGetTheRoomThatTheStoredInventoryLeaves`. `smallestVolumeLimitsTheSessions` now expects 345 MiB on its empty volume instead of 40; `SessionDiskShareTest` checks the sum, and the 40 MiB at the disk budget.

One real replica with a heap of 5 GiB on 640 MiB filled its sessions, sold to the disk budget with the longest texts while it extended a hold, and checked in an order of every page twice. The sessions' budget fell from 345 to 40 MiB, and the volume's peak use was 449 MiB.
