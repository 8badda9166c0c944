# Outages of restarted and rolled-back voters that no design can end

Each argument gives two runs that the running replicas cannot distinguish. Writes must resume in the first, and the same steps lose an acknowledged sale in the second.
[A review](independent-test-faults.md#impossibility-arguments) accepts the arguments for HANG-35 and HANG-49, and rejects those for HANG-87 and HANG-90. [A later entry](last-outage-rows.md) takes those up again, with HANG-55 and HANG-56.

## A restarted voter waits for a slow holder (HANG-35, HANG-49, HANG-87, HANG-90)

Let `L` lead, `H` be a slow follower with an entry that the other six lack, and `V` the restarted voter. Every election without `L` and `H` needs `V`.

| | First run | Second run |
|---|---|---|
| `V` | Never had the entry durably, and reboots | Acknowledges it, and reboots on an earlier volume |
| `L` | Fails before a commit | Commits on `L`, `H` and `V`, answers its client, and fails before it announces that |
| Disks and messages of the other eight | Equal | Equal |

The second run has two failed replicas, so the sale must survive. Only `H` has it, so no leader may commit before the entry has left `H`. That takes over 10 s in each row.

| Row | What differs | Test of the second run, in `SlowHolderTest` |
|---|---|---|
| HANG-35, bandwidth | The entries take 16 s | `saleSurvivesAlthoughTheFetchDelaysTheHoldersReplies` |
| HANG-35, round trip | One entry takes 12 s | `saleSurvivesIfItsOnlyLiveHolderHasALongRoundTrip` |
| HANG-49 | Only bytes of an unfinished message show that `H` runs, and its last heartbeat precedes the entry | `saleSurvivesIfTheHoldersHeartbeatsAreQueuedBehindItsUploads` |
| HANG-90 | `V` wrote the entry, and the dead replica is the third holder. An unsynced write and a rolled-back one leave the same disk | The round trip's, with those roles exchanged. It has no test of its own |
| HANG-87 | `L` runs, and reports the entry as uncommitted. In the second run its machine was reverted with its memory to before the commit | The round trip's, without the revert. It has no test of its own |

Inputs that were considered:

- **The external watermark** is lost in a reboot. HANG-87's test restarts only the process, so its watermark is valid. That does not prove it current, as the directory can have run on another machine since.
  Trusting it would end the wait after a process restart, and lose a sale in that case, which survives today.
- **Witnesses** confirm a commit within a second after it. Waiting for one before the answer is `min_replication_quorum: 4`, and costs a Tokyo leader 116 ms.
- **A timeout** is the present rule for a holder that sends nothing. The planted bug `holder-wait-times-out` applies it to one that replies, and loses the sale.

## A rolled-back replica does not vote as one of seven (HANG-55, HANG-56)

Three replicas are rolled back, absent, flagged or copied, and the other six lack nothing that they know of. In the first run the watermark is current, and the six have every entry.
In the second, the rolled-back replica has since run on another machine, and the three have committed a sale alone. Its watermark, its disk and the six are equal in both.

A vote elects a log without the sale. In HANG-56 the two absent replicas still have it. In HANG-55 no copy is left, and a vote would hide a loss that `sunlog recover` reports, and reissue its ids.
Only six replicas have their data, so the promise of 10 s does not apply. The tests are `VolumeRollbackTest.replicaDoesNotVoteWithTheLogOfAnOutdatedMark` and `repliesOfAllPeersDoNotCompleteTheRepairIfTwoAreWiped`,
and `ConnectedHolderTest.saleSurvivesRollbackBesideAnUnreliableHolder`.

Peers could record each start before it becomes a voter, which would prove a watermark current. The six would have to be among those peers, so a start would need more than the six of today,
or these rows would end only where one of the recorders is present. Any six of eight peers do include one of the six reliable ones, so **this is a design that may end both rows**, and HANG-87 after a process restart.
It was not modelled or built. These two rows are therefore impossible only with the present inputs, and stay open, like the repair after a second restart.

## Fetching a log, and congested holders

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

| Rule | Details |
|---|---|
| Fetching a log | If that, or a reported commit that no voter has, blocks an election for 1.5 s, the replica copies the better log, committed or not. So do the other voters, if it is still behind them after 2.5 s. For a reported commit they copy only while no voter is blocked. Its holder sends it from memory, so it may be a learner, slow, or have a hung disk. A response continues through a pause of the replica and a leadership of the holder, as long as it only extends the log. A voter that is too far behind for that first catches up from another peer |
| Congested holder | A replica tells its unelectable peers whose entries still reach it while their replies are late, and such a sender counts as replying. It omits a follower that reports no longer log, if that follower has answered a heartbeat of the last 3 s. Until its first commit, an elected leader sends each follower 64 KiB of earlier terms' entries, and four times as much in each further round trip. If it steps down before that commit, it does not campaign while a blocked voter fetches over 256 KiB from it, and for 6 s after |
