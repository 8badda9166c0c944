# Replacing a failed leader quickly

**Problem.** A killed leader stopped writes for 1.56 / 1.42 / 1.36 s in Tokyo / Frankfurt / Virginia, and a
partitioned one for 2.1 s on separate machines. One second of that was the wait for the leases.

## Each change's gain

The simulator on the paired topology, with 2,000 writes a second. Each figure is the median of 9 seeds, in ms from the
failure to the first answer of a later write, for a leader in Tokyo / Frankfurt / Virginia. The worst seed is at most 27 ms later.

| Variant | Leader killed | Paused | Partitioned | Region killed |
|---|---|---|---|---|
| Before | 1,443 / 1,256 / 1,279 | 1,443 / 1,258 / 1,279 | 1,689 / 1,261 / 1,237 | 1,449 / 1,339 / 1,307 |
| 1. Followers start at their reported index | the same | the same | 1,387 / 1,261 / 1,237 | the same |
| 1 and a shorter lease | 1,390 / 1,173 / 1,193 | 1,388 / 1,170 / 1,197 | 1,315 / 1,192 / 1,089 | 1,397 / 1,277 / 1,249 |
| 1, a shorter lease, and suspicions as the pre-vote | 1,063 / 868 / 892 | 1,065 / 868 / 894 | 988 / 877 / 784 | 1,070 / 949 / 920 |
| 1 and the fast election | 443 / 280 / 314 | 697 / 536 / 572 | 648 / 525 / 550 | 1,449 / 1,339 / 1,307 |
| **All** | 443 / 280 / 314 | 697 / 536 / 572 | 648 / 525 / 550 | 1,070 / 949 / 920 |
| Calculated network bound of "all" | 432 / 272 / 304 | 682 / 522 / 554 | | 1,053 / 942 / 914 |

The fast election gains most, but needs eight replicas. The shorter lease covers the loss of a region. Both are the default.

Two changes matter most for the slowest region, so here is the time until every region has an answer:

| Change | Fault | Without | With |
|---|---|---|---|
| Reported index | Leader partitioned | 1,896 / 1,940 / 1,685 | 1,737 / 1,633 / 1,512 |
| Resend to the candidate | Leader killed | 814 / 643 / 672 | 568 / 400 / 431 |
| Resend to the candidate | Region killed | 1,443 / 1,311 / 1,284 | 1,193 / 1,075 / 1,045 |

REAL

## The shorter lease

Alone it gained under 90 ms, because the pre-vote starts at 0.7 s and takes a round trip. Starting that earlier was not built, for two reasons
found on paper. A dead neighbor outranks the survivors until it has left all heartbeats, up to 0.84 s. And the first design of the fast
election ended a suspicion at the pre-vote timeout, to keep the two elections apart. That would be 0.4 s, but Frankfurt's suspicion reaches
Seoul after 0.48 s.

So the pre-vote is unchanged, and seven suspicions stand in for it. The elections no longer need separate times, as they use separate terms: a
candidate that has suspected the leader skips the term of the fast ballot.

Each replica derives its own duration, so the replicas need not agree. A voter's withholding can then end after its candidate's, by a few ms
between Seoul and London. It keeps the request instead of waiting 100 ms for the next copy. Under steady load the last 110 ms of the duration
are not needed; they stay, so that a lease also survives a lost heartbeat when the writes stop.

## Rejected variants

These were examined in throw-away models, and not built.

| Variant | Result |
|---|---|
| The leader's two nearest followers start the election alone | They fail together, and hear no leader for 220 ms after a distant handoff. Up to 22 of 200 partial partitions were worse than before, by up to 5.6 s |
| Votes carry the entries that the candidate lacks | It removes the log check that protects a wiped voter: stale reads in 147 of 3,000 runs |
| The first append travels with the vote request | A loser's entry outranks committed ones: lost commits in 325 of 3,000 runs. A safe form gains at most 25 ms |
| A fast vote becomes an ordinary one when the withholding ends | It is no sooner than a vote request, and unsafe if the candidate times it |
| Pushed pre-votes, then a round of votes | 648 / 492 / 460 ms for a killed leader |
| A silence timeout of 150 ms | 100 ms sooner, but 15 instead of 4 of 200 short cuts were worse than before |

## What went wrong

- Gateways proxied during a fast election, as it ends before the heartbeats stop offering service, even the dead leader's. Tokyo took
  859 ms instead of 443. A gateway now chooses no proxy in the first 500 ms of a term without a leader.
- Followers forget a leader that has restarted, and then had nobody to suspect. The suspect is now the sender of the last leader's message.
- Two scenarios still passed with the shorter lease, but no longer caught their planted bugs. Their times were based on 1 s.
- A campaign before this work missed the 10 s limit twice. The seventh voter made all replicas electable at once, each ranked itself first, and up
  to four split the vote. A candidate now waits until the others can have reported the same.
