# CRASH-641: the results kept for resends filled a small volume

**Found by** an independent tester, a model, with no fault.

**Symptom.** A replica with a heap of 5 GiB on a volume of 640 MiB sold to its disk budget, and then only extended a hold. Its snapshot grew from 140 to over 360 MiB, and the next save filled the volume, also after a restart.

**Cause.** The sessions' budget followed from the heap alone, up to 512 MiB. Every snapshot stores them, and the [volume's sum](volume-budget.md) can take room only from the feed.

**Fix.** The leader logs a budget for the sessions of at most a sixteenth of the smallest volume, or 16 MiB if that is more. About half of that is stored, twice during a save. It is a value in the existing entry, so no version changes.

| Option | Why not |
|---|---|
| Count the sessions in the inventory's disk budget | They can still grow after sales have stopped, and resends would decide whether a sale is rejected |
| Give them what the inventory has not used yet | The budget would need entries and a hysteresis as the state grows, and the kept results would shrink in the middle of a sale |

**Cost.** Below a volume of 8 GiB, a large heap keeps fewer client ids and results than before: on 1 GiB, 131,072 ids and 32 MiB.

**Test.** `MemoryBudgetTest.smallestVolumeLimitsTheSessions`. The tester's run now passes, and ends with 35% of the volume in use.
