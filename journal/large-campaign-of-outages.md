# A large campaign of outages

**Question.** Do writes resume within 10 s in 50,000 new seeds of the [repaired profile `outages`](campaign-profile-outages.md), and do 10,000 of `rollbacks` lose nothing, on one commit with the changed waits before an election?
A core runs about two seeds a second, so that is over eight core-hours, and needs a machine of 32 cores.

## Result

The machine ran about 12 seeds of `outages` a second in the 16 minutes that it was free, so the 50,000 were not reached.

| Profile and first seeds | Seeds | Failures |
|---|---|---|
| `outages`: five ranges from 602000000, three from 604000000 | Over 13,000, and under 15,000 | 50, all `LIVENESS` |
| `rollbacks`: 603000000, 605000000 | 2,500 and 10,000 | None |

All ran on 442cf9a2. The later ranges were meant for a9bfa54b, but two of their failures repeat on 442cf9a2 and not on a9bfa54b, so the new build had not arrived.
Each failed seed was still without a write at 10 s, and none broke a safety invariant. 31 were read, most from a summary of their events, and 19 were not.

| Pattern | Seeds | State |
|---|---|---|
| A replica in a crash loop wins again | 602040030, 602041276, probably 602041166 | [HANG-601](hang-601-crashing-leader-wins-again.md), fixed |
| Two candidates skip their pre-vote together | 602030318 | A mistake in [HANG-25's fix](hang-25-restart-of-seven.md), fixed |
| Only a replica with a slow disk has no write | 602020702, 602020853 and 602030714, traced to loads; about eight more alike | [HANG-602](hang-602-leader-applies-late.md), fixed. 602030714 was first read as a follower that leaves its proxy too early |
| Restarted voters wait for a delayed or crashing holder | 602030374, 602040350, 602040407, 604000519, 604040688 | HANG-376 |
| Failed leaderships, restarts and catch-ups add up | 602000250, 602000334, 602020457, 602030143, 602040600, 602040695, 604000073, 604020154 | [HANG-603](hang-603-failed-leaderships-add-up.md), partly fixed |
| A leader on a slow uplink commits nothing and stays; all replicas apply late | 604000411, 602021240; 604020436, 604040889 | Later traced, except the last: HANG-603 and 602 |

## HANG-603

This was the first reading. [Its own entry](hang-603-failed-leaderships-add-up.md) has the fixes.

Each replica that cannot replicate leads once, for 2 s, and the next election starts 1.2 to 1.8 s later. After a restart of all, two of them leave under a second for the commit.
`CombinedOutageTest.writesResumeAfterARestartOfAllBesideTwoReplicasThatCannotReplicate` takes 11.5 s, with one slow disk among the seven, and is expected to fail. No fix was attempted.
A new leader that gets heartbeat replies but no acknowledgement could step down after 1 s, and its successor need not wait for the timeout of an election that has succeeded.

## Scenarios with leases off

Ten classes of elections, restarts and disk faults ran once with `-Dscenario.leases=off`: 172 cases passed. The 14 others, of five tests, expect a lease or an ordinary election, which the fast election then replaces.

## A standard seed of 3eee700d

One of 7,500 seeds of the standard profile failed, with `LIVENESS`. In seed 800006637 the winner of an election applied its backlog over 6 s late, appended nothing meanwhile, and did not hand off.
That is [HANG-602's leader without clients](hang-602-leader-applies-late.md). With the fixes of HANG-602 and 603 switched on from its resumption phase, writes resume after 8.7 s instead of 10.7 s.
