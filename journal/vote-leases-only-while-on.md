# Withholding votes only while leases are on

**Problem.** At 30b2e9ac the loss of the leader's region stopped writes for 0.99 / 0.87 / 0.88 s in Tokyo / Frankfurt / Virginia, and a paused leader
for 1.42 / 1.24 / 1.15 s. Votes were withheld for leases that are off by default, and silence raised no suspicion for 10 s after a fast election.

## Design

A replica whose `leases` setting is off uses a lease duration of 0. Nothing else knows the setting: a lease rests only on the promises that were sent,
so replicas need not agree, and a start still withholds for 1 s. A fast vote says whether its sender withholds, and seven that do not are an election.
`leases.pml` lets any replica begin and end its promises at any time. The campaigns start many seeds with leases off, and restart replicas with the other value.

The cost is that lease reads now need the setting at a majority. Promising whenever any peer has it on was not built: a machine with `leases: false` then has its clock relied on.

## Each change's gain

Simulated ms from the fault to the first commit, one seed, 1,000 writes a second.

| Change | Fault | Without | With |
|---|---|---|---|
| No withholding, and a ballot of seven | Region killed | 948 / 829 / 801 | 451 / 343 / 312 |
| The same, and 250 ms without a reply counts as a second failure | Region loses power | 946 / 833 / 803 | 704 / 591 / 569 |
| The wait for the eighth suspicion includes a handoff's extra round trip (OTHER-130) | The target of a move loses power | 960 | Under 950; a paused target takes 838 / 778 / 775 |
| A voter with a round trip of 500 ms is not awaited (HANG-22) | Two leaders are delayed in turn; slowest request | 3,060 | Under 2,500 |

A kill takes 413 / 280 / 340 and a pause 668 / 540 / 590, as before. With leases on, a region's loss is unchanged.
A fault 150 ms or more into a handoff has the same times. At its start, a killed target takes 539 / 555 / 301, and its killed region 406 / 383 / 314.

Real processes: `failover.yaml` at `--rate-scale 0.01 --time-scale 0.45`, with nine replicas, the relay and the load on three shared cores. Each row is one run.
All were linearizable without an unknown outcome, and void as latency measurements.

| Build | Leader killed | Paused | Region killed |
|---|---|---|---|
| The changes above | 0.65 / 0.43 / 0.41 | 1.05 / 0.94 / 0.88 | 0.60 / 0.53 / 0.47 |
| And only shared stalls lengthen the timeout | 0.71 / 0.33 / 0.48 | 0.83 / 0.66 / 0.70 | 0.65 / 0.56 / 0.49 |
| bec04cd0, at a load average of 105 | 1.11 / 0.58 / 0.50 | 1.08 / 0.69 / 0.73 | 0.68 / 0.95 / 0.49 |
| 30b2e9ac, just after it | 0.90 / 0.51 / 0.44 | 1.96 / 1.39 / 1.26 | 0.98 / 0.96 / 0.92 |

The last pair does not show that a kill is no worse. bec04cd0 also pads the log after each election. Its 0.95 s was not traced; that election was won after about 0.3 s.
`follow-the-sun.yaml` at `--time-scale 0.3` and the same rate, beside two busy loops on those cores, had no election after the first in its 3 minutes.

## Wrong guesses

- **The 10 s were not the whole cause of the slow pause.** The leader's neighbour had restarted 6 s earlier. Its long first ticks raised its timeout, so the others waited for its suspicion
  until that was overdue, and then elected a distant replica. Heartbeats now carry the allowance, and a replica uses its own only as far as a peer reports the same.
- **Removing the 10 s did not end HANG-22.** It took 3.06 s instead of 4. The first delayed leader still counted as the eighth voter, and its suspicion came after the second's messages had resumed.
- **Heartbeats need not say whether their sender withholds.** The first version started a ballot of seven only if none did. With leases on, the delayed leader's messages then ended the suspicions before the withholding ended.
  Now seven suspicions always start a ballot, which deposes the leader, and seven leased votes serve as the pre-vote.
- **The ordinary vote must wait for those seven votes.** Starting it on the candidate's own vote spent a term without a quorum, and a recovery then proved fewer entries certain (`UncommittedTailTest`).
- **A refused ballot is no longer lost.** The deposed leader retried whenever one follower had a later entry, and so deposed the winner of seven votes.
- **The 10 s had hidden a race.** An upgraded log's leader steps down for an election by all replicas, and fast elections then replaced it again and again.

Without any limit, a busy leader's successors would each be deposed by their first stall. So a suspect whose next heartbeat shows a stall of its process doubles the timeout for 10 s. A delay of its links does not.
