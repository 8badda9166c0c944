# The last outage rows

A developer (a model) wrote this who had written none of the earlier arguments. Its own arguments, for HANG-55, 56, 87 and 90, were [reviewed later](independent-test-outages-and-controller.md#impossibility-arguments), except that for HANG-90.

Each argument has two runs with equal inputs at every replica. The first is the row's expected failure. A planted bug that ends it loses the sale of the second.

| Row | Second run | Its test | Planted bug | Ends the first run |
|---|---|---|---|---|
| HANG-87 | The leader, its follower and the voter commit. The leader's and the voter's machines are reverted to before that, and the voter's process restarts | `DelayedHolderTest.saleSurvivesIfTheLeaderAndTheVoterAreRevertedToBeforeItsCommit` | `writer-overrides-holders-report` | Yes |
| HANG-90 | The leader commits with the follower and the dead replica, and reboots on an earlier volume | `SlowHolderTest.saleSurvivesIfItsRolledBackLeaderNeedsADelayedFollower` | `restarted-leader-ignores-holders` | Yes |
| HANG-56 | The voter and the two absent replicas commit. Its runtime directory returns to before that, and its volume further | `VolumeRollbackTest.replicaDoesNotVoteWithTheLogOfAnOutdatedMark` | `repair-trusts-outdated-mark` | Not run |
| HANG-55 | The same happens to all three holders | `VolumeRollbackTest.threeRolledBackHoldersWithOutdatedMarksDoNotSellTheSeatAgain` | `repair-counts-unreliable-peers` | Not established |

## HANG-87

[The review](independent-test-faults.md#impossibility-arguments) objected that a writer's report is already trusted. It is trusted only for the writer's own copy: the third holder then still reports the entry.
Overriding that holder loses a sale with two failed replicas. The review also named peers that record each start. A reverted machine has had no further start, and its watermark is reverted with it, so they record nothing.

## HANG-90

This one has a price rather than an impossibility. Suppose that a leader counts its own fsync beside an acknowledgement that does not causally follow that fsync.
That follower's state is then the same whether the fsync happened or not, and both runs exist. So each counted follower must hear from the leader after its fsync, which puts that fsync in series with every write; or the leader must not count itself, which costs Tokyo 116 ms.
The same wait would remain for any other restarted voter (HANG-35). It needs a round trip of 8 s, so the price was not paid, and not measured.

Campaign seed 120002191 at a4fafca4 is this row, and not HANG-87. Its leader sent entry 1180 to one follower, and lost power before its own fsync.
It restarted, and that follower's round trip grew to 10.8 s. The first request for the entry arrived after 5.4 s.

## HANG-55 and HANG-56

[The earlier entry](restarted-and-rolled-back-voters.md) hoped that records of each start would prove a watermark current. They do not, as a reverted machine has an outdated watermark without another start.
In HANG-56 a vote loses a sale that the two absent replicas still have. In HANG-55 no copy is left, and a vote sells the seat again without an operator's confirmation.
Both first runs have only six replicas with their data, so the promise of 10 s does not cover them.

A reviewer should weigh one point against this. Without the further rollback of the volume, each second run is LOSS-12, so a vote would widen a known loss rather than add another kind. It was not traded for the outage.

## HANG-30: review

**The argument holds only for the window that the present rate needs**, which is the rate times a commit's latency. It did not cover the row's test: 100 commands, one at a time, earned a window of 1,100.
That came from the fast growth for bursts. It now applies only while the window is used up, as in TCP's validation of its congestion window. The test passes, and so does that of a cold burst.

The rest is agreed to be impossible, up to a constant: the window is half a second of the recent rate, where the commit's latency is forced, or up to 3,072 commands just after a burst.

## HANG-25 and HANG-26 stay open

| HANG-25, stalls of about 420 ms | Voters after | Election starts | Last gateway's write |
|---|---|---|---|
| As it is | 9.2 to 9.8 s | 11.7 s | 14.0 s |
| Whole stalls count if six peers' clocks confirm them | 5.2 to 6.1 s | 8.4 s | 12.4 s |

The next wait is probably the withholding after a start, which protects leases and counts at most 200 ms for a heartbeat. Trusting seven clocks there would let their jumps give a stale read. The change ended no row, and was removed.

HANG-26's test has stalls of up to 2.8 s. Each replica must run once to vote, once to acknowledge and once to answer, so stalls of 3.4 s defeat any protocol with an election. The test's are not excluded by that.
Meeting it needs an election without the exchange of suspicions and without a pre-vote. In one trace with leases off, a ballot won after 5.6 s, and a stalled candidate's ordinary vote deposed the winner 0.16 s later.

## One failure detector

`SlowReplicas` and `LinkHealth` were read again, and not merged. The first compares all replicas' round trips, and also serves proxies, grants and the controller. The second times a leader's own backlogs and probes.
Neither repeats a timer or an input of `FailureDetector`, and both already end in the one `Impairment`. A merge would only have moved their code into one class.
