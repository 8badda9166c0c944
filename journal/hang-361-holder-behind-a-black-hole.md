# HANG-361: a restarted voter waited without end for a holder behind a black hole

A tester (a model) found it on nine real processes, and a reviewer (a model) in the simulator. The leader's last entry reached one follower, whose links then dropped large packets. The leader was killed, and another follower restarted.
Seven healthy replicas accepted no write in 150 s, and the term reached 54. HANG-39's test had the same fault, and had been deleted while it still failed.

**Cause.** A restarted voter votes for no log below a peer's for as long as that peer replies. Replies use the control lane, and entries the other two. So the condition could hold while the transfer could not succeed.

## Options

| Option | Result |
|---|---|
| End the wait after 4 s, or after 4 s without progress | 4.6 s in the reviewer's experiment. But the voter cannot tell this run from one in which it has lost the entry by a rollback, so it widens LOSS-12. `BlackHoleTest.saleSurvivesIfOnlyFragmentsLeaveItsHolder` is that run |
| Skip the wait on a valid watermark | 3.5 s there. It loses a sale if the watermark is outdated too, and leaves the outage after a reboot |
| Send whole chunks on the control lane | Not built. One entry can exceed a packet, which would stall that lane too. The holder would seem to have failed, which ends the wait, as in the first option |
| **Chosen:** fragments of 768 bytes on the control lane, one in flight | Below. No rule for votes changed, and the models already let a replica copy any prefix of a better log |

`LogFragments` starts once a voter's log has not changed for 2.5 s behind a peer's. The ordinary requests continue beside it, so a lost message does not leave a long tail to the fragments.
A window of several fragments was rejected by reasoning: TCP joins queued writes into full packets.

## Three more causes of the same outage

Fragments alone ended only the plainest case. Simulated seconds until all seven had a write, for an entry of 8 KiB:

| Change | Holder 32 ms away | 160 to 225 ms away | Otherwise |
|---|---|---|---|
| 0.1.0 | None in 60 | | |
| Fragments, also while the holder leads without a commit | 5.8 | 10.7 to 12.1 | |
| A leader that committed nothing leaves the next 6 s to the others, if they are a quorum | 5.8 | 6.3 to 7.1 | An entry of 60 KB: from no write in 25 s to under 25 s |
| A catch-up without a leader replaces a failed source | | | A voter that also lacks committed entries: from none to under 10 s |

- **The holder stayed the candidate.** Each leadership adds an entry to its log, so it ranks first. It yielded for 3 s after a step-down, but the others' backoff after failed elections reaches 3 s too, so after four failures it won every race. That needs no restart: see [HANG-445](hang-445-leaders-that-cannot-replicate-take-turns.md).
  A first attempt held it back only while a voter was blocked, and so left that race.
- **The catch-up chose the holder,** as the nearest peer with more commits. It replaced a failed source only by a serving peer, and none serves without a leader.

## Cost and remainder

Two new messages raise the protocol to 5. A replica sends them only to a peer that reports that version, so the upgrade is a rolling restart.
The fetch takes one round trip for 768 bytes: 60 KB at 160 ms take 13 s. The wait is finite, and what exceeds 10 s is [HANG-376](hang-376-restarted-voter-waits.md). A path that drops packets of about 1,000 bytes as well makes the holder fall silent, which ends the wait after 2 s, as for any failed holder.

## Tests

`BlackHoleTest`, and the restored `SlowHolderTest.restartedVoterDoesNotWaitForAHolderThatCannotSendItsLog` with its original rule.
Five scripts that drop a tail's requests or chunks to stage a wait now drop the fragments too, and assert what they did.
