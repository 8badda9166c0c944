# HANG-55 and HANG-56: a rolled-back replica that has every entry does not vote

An independent tester of the rollback repair (a model) found both on real processes. Both are open.

| Bug | How it shows | Cause |
|---|---|---|
| HANG-55 | Three volumes are rolled back, and six replicas have every entry. All report `needs_recovery` if the three restart again, or had rejoined since their snapshots | The lost state is kept only in memory, and does not apply across a rejoin |
| HANG-56 | Two replicas are dead, and a third has lost only metadata. The seven elect no leader | The repair needs seven peers |

## Why they are not fixed

Take two runs with three replicas that are absent or unreliable, one of them rolled back. In the first, its mark is current. In the second, it has since run without that mark,
for example on another machine, and those three have committed a sale. The mark, the disk and the six reliable peers can be the same in both. A vote ends the outage of the first run, and loses the sale of the second: [LOSS-31](loss-31-repair-counts-unreliable-peers.md).

Since that fix, three rolled-back volumes need `sunlog recover` also without a second restart or a rejoin, so storing the lost state would not end the tester's cases. The scripts' controls now roll back two volumes.
It would help where seven peers are reliable and one of them cannot vote. That needs a new file, and was not built.

A fix needs a proof that the mark is current, such as peers that durably record each start before it becomes a voter.

## A model of that idea

The rule: a start becomes a voter only once `e - 1` peers have its number on their disks, and the mark names the start that wrote it. A repair then accepts `e - 1` reliable peers if none of them knows a later start.
A commit that they all lack was acknowledged by the repairing replica, so a current mark has it. The Spin model below has four replicas, one sale, and two restarts of each rolled-back replica.

| `MIN_RECORDS` | `MARK_REVERT` | Result |
|---|---|---|
| 0: the mark is trusted | 0 | The sale is lost |
| 1 | 0 | The sale is lost: only the other rolled-back replica had recorded the start |
| 2, which is `e - 1` | 0 | No loss in 2,836,403 states. With `REACH=1`, a repair after the sale is reachable |
| 2 | 1: the mark's file returns to an earlier state of the same start | The sale is lost |

Run it with `spin -DMIN_RECORDS=2 -DMARK_REVERT=0 -DREACH=0 -a m.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan -m100000`.

```promela
/* N = 4, f = 1, w = 2, e = 3. Replicas 0 and 1 are reliable; 2 and 3 are rolled back. */
bit disk[4], mark[4];        /* has the sale's entry */
byte start[4], markStart[4]; /* the present start, and the one that the mark names */
bit writesMark[4] = 1, committed;
byte known[16];              /* known[4*p + r]: the last start of r on the disk of p */
#define RECORDS(r) ((known[r] == start[r]) + (known[4+r] == start[r]) + (known[4*(5-r)+r] == start[r]))
#define ACKED(r) (disk[r] && (RECORDS(r) >= MIN_RECORDS))
#define REPAIRED(r) (known[r] <= markStart[r] && known[4+r] <= markStart[r] && mark[r] <= best)
active proctype cluster() {
  byte r, p; bit best;
  do
  :: atomic { select(r : 2 .. 3); select(p : 0 .. 3);
       if
       :: start[r] < 2 -> start[r]++; writesMark[r] = p % 2;
          if :: writesMark[r] -> markStart[r] = start[r]; mark[r] = disk[r] :: else fi
       :: p != r -> known[4*p + r] = start[r]
       :: disk[p] = 1; mark[p] = mark[p] | writesMark[p]
       :: disk[0] + disk[1] + ACKED(2) + ACKED(3) >= 2 -> committed = 1
       :: MARK_REVERT -> mark[r] = 0
       fi; r = 0; p = 0 }
  :: break
  od;
  best = disk[0] | disk[1];
  if
  :: REPAIRED(2) || REPAIRED(3) -> assert(best || !committed); assert(!(REACH && committed))
  :: else
  fi
}
```

The model assumes that a start writes its mark before every acknowledgement or never. The rule was not built, for two reasons:

- The last row is a loss without an operator's confirmation, in a case in which today's rule waits. The rule would trade an outage for a new assumption about the mark's storage.
- It changes the metadata's format, and adds the fsyncs of six peers to every restart. The second expected failure also needs the lost state on disk.

## Tests

`RollbackOutageTest` has three expected failures, and shows that the recovery keeps the sale.
`ConnectedHolderTest.writesResumeAfterRollbackBesideACopiedHolder` and `writesResumeAfterRollbackBesideAFlaggedHolder` are expected to fail too.

## An attempt: trust the intact last leader

The six include the last leader, and a later leader would have needed their votes. So the repair was made to accept six reliable peers if one of them wrote the last term's last entry as its leader.

| Test | Result |
|---|---|
| `writesResumeAfterThreeRollbacks` | Passed |
| `writesResumeAfterThreeRollbacksAndAnotherRestart` | Still failed: the lost state is only in memory |
| `threeFollowersThatCommittedWithoutTheirLeaderWaitForARecovery`, new | Failed: tokyo-2 became a voter without a sale that it had acknowledged |

A leader commits on any three fsyncs, so its own disk can lack an acknowledged sale. In the new test those three are the followers, and their watermarks are outdated too. The six have the same entries in both runs.
Writes would resume without the sale and without an operator's confirmation, so the rule was removed.

It would need every commit to include the leader's own fsync. A hung disk of the leader now delays no write by more than 20 ms, and would then stop all of them until it counts as stalled, 1.5 s later.
That would make one ordinary fault worse, to spare the operator a command after three rollbacks.
