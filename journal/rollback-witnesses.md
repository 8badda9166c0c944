# Witnesses bound the loss of a rollback

## The problem

Three replicas commit, two become unreachable, and the third returns without the write and without its watermark (LOSS-12).
The release called this limited to 2 s of writes, because a leader stepped down without three replying peers. A reply proved nothing, though.
`CommitWitnessTest.saleThatHeartbeatsReportedSurvivesARollback` gives six replicas heartbeats but no entries. Before this change it lost a sale that was 30 s old, in both its variants.
An idle disk's mark also stood still, so peers accepted a snapshot of any age from an idle period.

## Why one case remains

Take two runs that are equal up to a time t, at which the last message from tokyo-1, tokyo-2 or seoul-1 reaches one of the other six.
In the first, those three lose power at t, and only seoul-1 starts again. In the second, they commit a sale just after t and lose power, and seoul-1 starts with its volume as it was at t.
A reboot empties the runtime directory in both. The seven running replicas then have the same disks, and receive the same messages, so they act alike.
In the first run seven replicas have their data, so they must accept writes within 10 s. In the second, those writes replace the sale.

A design must therefore give up one of three things: commits on three fsyncs, progress with any seven, or that sale. `min_replication_quorum: 4` gives up the first, `strict_restart` the second, and the default the third.
No window of zero exists either: to close it, the leader would have to hear from a fourth replica after the sale, which is the latency of `w` = 4.

## The model

`models/rollback.pml` was checked before the code was written. With all rules, a loss spans one window, needs a recent copy, no replying holder and a lost watermark. Each of nine removed rules violates one of those.
The first version kept each peer's whole mark, and had 20 to 26 million states. With one bit for each comparison it has 2 million.

## The rules, and what was tried

| Subject | Chosen | Rejected |
|---|---|---|
| What a heartbeat reports | The highest position that its sender knows, also from others | Only its own commit index. A rolled-back replica would not hear of the position from a witness, and would answer quorum reads without it |
| Probes | A starting replica takes the position as its required position | Every lagging follower answers with it. That would raise `r` to 7 in normal operation |
| `electable` | Unchanged | Including the position. Distant followers are nearly always a few entries behind, and would be no targets of a handoff |
| A witness's proof | Its durable log, or else its metadata | An fsync for each heartbeat. A follower that keeps up now makes one metadata write a second, as before, and a lagging one at most ten |
| Who tracks witnesses | Every replica, for its own heartbeats | The leader, from its takeover on. That adds a round trip to a fourth replica, 148 ms from Tokyo, to each handoff. A gateway that commits by itself can ask its own `CommitWitnesses` |
| Long round trips | The excess of the least of 8 samples over 250 ms is added | The last sample. A reply that waited during the leader's stall would reopen the window |
| Slow disks | No allowance. While commits wait, the position stands still, and the witness reaches it | |
| The counter's storage | A file with two slots | A log frame. About 600 bytes a second are 50 MB a day, and an idle log takes no snapshot that would delete them |
| The counter's interval | 1 s, like the window | 100 ms: ten fsyncs a second on every idle replica |

The options under "Rejected" were reasoned, not built. These were found by tests:

- A leader that only two peers answer used to commit until its step-down at 2 s. It now paused writes for over a second, so it hands off when the window ends. No write takes 150 ms in `leaderWithoutWitnessesHandsOffToAPeerThatHasThem`.
  The first version handed off whenever witnesses were missing, and took over from three other rules for slow links. It now needs `w` witnesses that reply.
- Periodic writes delay other writes on a disk whose fsync takes 500 ms. That made one case of `ReplayTest` take 2.59 s instead of 2.06 s, because the replica then yielded the election. A guess that the periodic writes' own latency samples caused this was wrong: omitting them changed nothing. The case passes again since the set-up's timing changed.
- On real processes, `COMMIT_UNREACHABLE` was logged between a returning holder's heartbeat and its first reply. It now waits 2 s.

## The window on real processes

Nine replicas on `paired.yaml`, with the leader in Tokyo and four sequential writers there. Tokyo and Seoul were cut from the other six, five times.
The leader acknowledged 88 to 103 writes beyond the highest commit index that the six knew, over 0.81 to 0.88 s, and then none. Only those writes are exposed to LOSS-12.

## What did not become redundant

Only the count of replying peers was deleted. At first, the planted bugs of the required position, the wait for holders, `TransferReporter` and `HolderBackoff` survived their tests, which looked like redundancy.
In those tests the surviving holder knew of the commit, and now reported it. A leader can acknowledge a sale and die before any follower learns that. With the commit hidden, each of those planted bugs is caught again: all but `HolderBackoff`'s lose the sale although a holder runs.
The model shows the same in `rollback-no-required`. So HANG-35, HANG-49, HANG-87 and HANG-90 remain: each is the wait that prevents such a loss.

A start with a valid watermark could skip that wait, which would end HANG-87. It was not done, because a watermark on a disk can be rolled back together with the volume.

## Measurements

`tools/reproductions/rollback/rollback_window.py`, nine processes on 3 cores, `paired.yaml`, one sale after another:

| Build | Lost sales | Their span |
|---|---|---|
| 30b2e9ac | 44 of 115 | 1.96 s |
| Default, three runs | 19 of 106, 21 of 97, 23 of 95 | 0.80, 0.79, 0.84 s |
| `strict_restart` | 0 of 94; no answer until a second holder returned | |
| No isolation | 0 of 147 | |

Write gaps in simulated seconds, from `StrictRestartTest`, one seed. They include a write's 0.3 s from Frankfurt to a Tokyo leader.

| Failure | Default | `strict_restart` | `min_replication_quorum: 4` |
|---|---|---|---|
| 2 down, 1 rebooted, leader survives | 0.3 | 0.3 | 0.45 |
| Leader down, 1 rebooted | 1.0 | 1.0 | 0.95 |
| Leader and another down, 1 rebooted | 5.05 | Blocked | 5.05 |
| The same, restarted without a reboot | 5.05 | 5.05 | 5.05 |
| 2 down, leader reboots later | 5.15 | Blocked | 5.3 |
| All rebooted, 1 down | 2.25 | 2.25 | 2.3 |
| All rebooted, 2 down | 5.25 | Blocked | 5.45 |
| LOSS-12 | Sale lost | Blocked, sale kept | Sale kept |

`strict_restart` is off by default, because it breaks the promise of progress with any seven without any disk fault.
A minimum of 4 keeps the wait of 4 s for holders. A prototype without that wait had gaps of about 2 s; it needs the minimum under which each entry was committed, and was not built.
