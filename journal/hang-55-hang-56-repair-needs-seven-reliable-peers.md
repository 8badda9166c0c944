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

A fix needs a proof that the mark is current, such as peers that durably record each start before it becomes a voter. That was not tried.

## Tests

`RollbackOutageTest` has three expected failures, and shows that the recovery keeps the sale.
`ConnectedHolderTest.writesResumeAfterRollbackBesideACopiedHolder` and `writesResumeAfterRollbackBesideAFlaggedHolder` are expected to fail too.
