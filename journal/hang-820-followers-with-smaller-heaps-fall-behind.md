# HANG-820: followers with smaller heaps fell minutes behind a leader with a larger one

**Found by** an independent tester (a model), on three processes.

**Symptom.** The leader has 1 GiB and the others 256 MiB, as in the first step of a rolling enlargement. Twelve events fit only at the leader. It answered 4,000 orders a second, which the followers applied at 25 a second. After a burst of 3 s and the leader's failure, no write was answered in the 55 s watched.

**Cause.** A leader admits writes by its own loads (`LoadWindow`), and it had none. Each replica sized its resident state by its own heap.

| Option | Verdict |
|---|---|
| The leader waits while its followers apply late | Not built. In 2 s of feedback it admits 8,000 orders, or five minutes of their loads, and it cannot tell which writes to hold. All writes would stop, without any failure |
| Every replica pages like the smallest heap | Not built. One replica with a tiny heap would make all evict, although writes must go on whatever two replicas do |
| **Every replica pages like the largest heap that `e` replicas have, or like its own if that is smaller** | Chosen. Followers do so too, so that a takeover evicts nothing |

The tester's script with the leader's failure now has a longest gap of 0.6 s, in one run. Its run without a failure was not repeated.

**Cost.** A larger heap caches more only once `e` replicas have it. An absent replica counts for 5 minutes, as for the budget.

**What remains.** The `f` smallest replicas can still fall behind, and then proxy. With three replicas, a commit needs that one after a failure; this was not tested.
Replicas with equal heaps can also hold different events, or have slower disks or cores than the leader. The tester saw resignations with equal heaps on starved cores, which this does not address.

**Tests.** `UnequalHeapsTest`.
