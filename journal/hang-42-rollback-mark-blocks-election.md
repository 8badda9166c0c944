# HANG-42: a rolled-back replica blocks the election although a holder is connected

A developer (a model) found it by running the original scripts of LOSS-3 with the default runtime directory. Most got no answer in 40 s.

## Cause

The mark of [LOSS-12](loss-12-rollback-without-evidence.md) flagged the rolled-back disk, and only a leader could end a flag. With one holder dead and the other unable to vote, six voters remained.
So the same faults caused a lasting outage if the machine had kept running, and none after a reboot.

| Original case | With the mark | Verdict |
|---|---|---|
| `rollback_with_learner_holder.py`, both cases; `k1_hung_holder.py`; `k1_holder_without_quorum.py` | Six voters, and a connected holder | This bug |
| `rollback_with_slow_holder.py` | The holder is the seventh voter | It passed when it was rerun before the fix |
| `k1_dead_holders.py`; `n2_no_evidence.py`, three cases | No running replica has the sale | The wait is right. `rollback_without_reboot.py` replaces them |
| `k1_returning_holder_truncates.py`; `damaged_holder_truncates_committed_entries.py` | Their set-up needs the loss, which the mark prevents | They run with `--reboot`, which deletes that replica's mark, and also without a runtime directory |

## Fix

The mark also holds the log's last position and the metadata. If a shortened log is the only damage, `RollbackRepair` fetches a better log while there is no leader.
It ends the flag once the durable log is as up to date as the lost one, and restores the term. The disk then keeps every promise that it has made, and is verified like any other.

A mark can be older than the lost state, after a run of e15b2a44 or on another machine. So seven peers must reply too, and none may have a better log.

Rejected by reasoning: the replies of seven peers without the mark's position. One of them can be a wiped holder, and counting only reliable ones leaves the two cases with a learner.
Counting every peer lost a sale under an outdated mark. Since [LOSS-31](loss-31-repair-counts-unreliable-peers.md), only reliable peers count, and those two cases wait again.

## Cost

The mark grows from 24 bytes to about 600, which was not measured. The flag stays until a rejoin after a restart during the repair, with a copied directory or other damage,
if a rejoin or a recovery lies between the two states, or if two peers are absent.

## Tests

`ConnectedHolderTest.writesResumeAfterRollbackWithoutReboot` failed in five of its six cases before the fix. `VolumeRollbackTest` has the cases that must still wait.
Planted bugs: `rollback-not-repaired`, `repair-ignores-lost-position`, `repair-trusts-outdated-mark`.
`PromotionMonitor` now lets a flag end without a rejoin, if its own record of the disk before the fault shows that the log and the term are restored.
Seed 27000932 of the rollback profile was a false alarm of that rule: a copy of the directory ran between two starts of the original, and the monitor forgot the original's state.
`DiskMonitor` now keeps it. `ConnectedHolderTest.rollbackAfterARunOfACopyIsRepaired` failed before that change.

## The replacement script

A reviewer of the changed tests (a model) found `rollback_without_reboot.py` less strict than its originals. It watched only for a leader, for 30 s, so a wrong read without one would have passed.
It also merged the two originals' steps. It now has each original's steps, sends reads and a write for their 40 s, and judges any definite answer.
