# The campaign's profile `outages`

The standard resumption phase removes every bandwidth limit and message rule, so it could not find HANG-361, 362 or 445. A fifth of its seeds have nine replicas.

`outages` has the same fault phase, and nine replicas in 60% of its seeds. In the resumption phase, the replicas outside the quorum lose their data lanes in one direction, lose large messages, or have a slow uplink or a slow or hung disk.
In half of the seeds one replica of the quorum restarts just before the phase, and in a quarter one has a disk of 50 to 300 ms.

It is a profile, and not the standard, because about one seed in 300 still fails. Any change of the schedule would then break a build that runs 2,000.

| Code | Profile and first seed | Seeds | Failures |
|---|---|---|---|
| 0.1.0 | `outages`, 446100000 | 400 | 2, not traced |
| Before 3245bce2 | `outages`, 446000000 | 300 | 446000262: [HANG-445](hang-445-leaders-that-cannot-replicate-take-turns.md). 446000007: a failed leadership and a restarted voter, as in HANG-446 |
| Before 3245bce2 | `rollbacks`, 445000000 | 1,500 | 445001035: an election after 5.4 s for a restarted voter, and one gateway without a write, as in HANG-263 |
| 3245bce2 | Standard, 447000000; `rollbacks`, 448000000 | 3,000; 2,000 | None |
| 3245bce2 | `outages`, 446100000 | 1,000 | 446100488: HANG-445. 446100670: [CRASH-447](crash-447-repeated-bootstrap-fences-learner.md). And the two below |
| With the fixes of those | `outages`, 446100000 | 600 | 446100597: two failed leaderships, as in HANG-446. 446100592: a leader whose disk takes 260 ms applies 113 entries late, and answers none of its own clients. Not traced further |
| The same | Standard, 1; `rollbacks`, 449000000 | 2,000; 1,200 | None |
| The same | Standard, 449100000 | 1,200 | 449100316: [OTHER-448](other-448-unknown-log-time-adopted.md) |

Not done: the scenarios still default to leases on, although the new classes turn them off.

## The second repair

Each replica outside the quorum now has one to three of ten faults, on top of the standard phase's cuts, growing delays and leftover disk faults. New are a slow downlink, recurring stalls, a crash loop and flapping links.
In 60% of the seeds one, some or all replicas of the quorum restart just before the phase, 30% of them after a power loss. Three in seven seeds start with leases off, as before.

On the code before this round's election fixes, 2 of 300 seeds from 600000000 failed: 600000137 is [HANG-600](hang-600-excluded-voter-is-not-counted.md), and 600000232 is HANG-376 with a holder whose links flap.

Seed 446100592 passed at 575ea1f3, whose schedules differ, so it stays untraced. The failed seed from 93000000 was never named, and needed a modified campaign. Seed 306001073 [had been traced](campaign-of-0-1-0.md): it is HANG-376.

`-Dscenario.leases=off` runs the scenarios that choose no policy with leases off.
