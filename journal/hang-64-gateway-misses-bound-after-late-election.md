# HANG-64: one gateway misses the 10 s bound after a late election

**Found by.** Seeds 40004988 and 40014366 of the simulator, among 40,000 at 1872af90, and seed 41019724, among 20,000 with the rollback profile. It was not shown on real processes.

**Symptom.** The first election ends 5.2 s after the faults, and the check's write at one gateway has not succeeded by 10 s. Other clients' writes succeed there before.

**Cause.** The election waits 4 s for a restarted voter, and the gateways collect 5 s of writes. These seeds have backlog limits of 4 to 7 KB, where the default is 16 MiB.

- A full queue of proposals dropped the newest. A gateway resends its batches together and oldest first, so the same recent ones were dropped each time, and the leader appended those that were about to time out.
- In seed 40014366, the leader handed off to a follower whose window was full, and then told it to catch up. That background transfer outlasted the lease, and a second election followed.

**Fix.** A full queue drops its oldest proposals for a gateway's. The target of a handoff gets its entries from the leader. No cost is known.

**Attempts.** Each was enabled only after the faults, to keep the schedule. The last column has the longest time among 179 or 535 runs with small limits, a high load and a restart of all.

| Rule | The three seeds | Longest |
|---|---|---|
| None | 10.3, 10.2, 10.3 s | 11.6 s |
| A batch that its gateway's queue refuses stays due | 11.6, 10.0, 10.1 s | 11.8 s |
| Resend the newest first | 9.4, 10.6, 9.2 s | 10.6 s |
| Stays due, no send after 3.5 s, and the handoff's rule. It fails writes that could succeed | 9.3, 9.6, 8.9 s | 10.0 s |
| The fix | 9.6, 11.0, 9.5 s | 9.4 s |

**What remains.** With that schedule, seed 40014366 still fails the check. Its load exceeds the 50 entries a second that 4 KB allow under its controller's quorum changes, so some writes must time out, and the check has only one in flight at each gateway.
Every running gateway had acknowledged a write 6.8 s after the faults. The check is unchanged, so a rare seed can fail in this way.
`FullBacklogTest.singleWriteSucceedsWithinTenSecondsAlthoughTheLoadExceedsASmallBacklog` is expected to fail.

**Tests.** The tests of the late election and of the handoff in `FullBacklogTest` fail without the fix. `CampaignTest.writesResumeAtEveryGatewayAfterALateElection` was deleted with that fix, and restored after a reviewer judged them weaker. Its seeds pass, but their schedules have changed since.

**Later seeds, at 955c32ea.**

- Seed 1242 of the rollback profile failed the check while other writes succeeded at its gateway. The leader dropped the check's write, and answers to other resent batches then postponed its resend by 2.3 s.
  Only an answer to a first attempt counted as overtaking. Batches are resent in the order of their ids, so an answer to a higher id now counts too. The cost is at most a needless copy.
  With the rule enabled after the faults, the seed takes 9.7 s instead of 11.0 s. `ResendTimerTest.answerToALaterResentBatchDoesNotRestartTheTimer` failed before. Seed 40014366 was not rerun.
- In seed 1064, restarted voters needed the log of a holder whose round trip grew to 11 s, as in HANG-35. They waited 1 s after a nearer peer's complete response before they asked it.
  They now ask at once (`SlowHolderTest.restartedVoterAsksTheNextHolderOnceItHasTheWholeLogOfTheNearest`), and the election ends 1.9 s earlier.

**Seed 50004899, at ec9c69fd (reported as HANG-84).** A developer's campaign found it, and its trace matches what remains. The election waits for two restarted voters, and ends 5.8 s after the faults.
The gateways then resend the collected writes, of which the leader appends about 120 a second. Other writes succeed at the gateway, but the check's one write times out. The seed passes without load. Nothing was changed.

## A single write was dropped for other clients' bursts

At 9717fbbf, seeds 52003046, 52006420 and 52015807 of 16,000, and rollback seed 53002050 of 8,000, failed the same check. Seed 52006420 is [HANG-90](hang-90-restarted-leader-waits-for-delayed-successor.md).
The other three have a late election and queues of about 6 KB. A patched build logged each drop of the check's write.

| Seed | Cause | Before | With the fix, enabled after the faults |
|---|---|---|---|
| 53002050 | Four leaders in a row evicted it | 10.5 s | 7.1 s |
| 52015807 | Its own gateway evicted it twice, for the batches that it resent behind it. Snapshot installs then hid its results, and its session expired | 10.0 s | 8.9 s |
| 52003046 | The leader evicted it, and a lease holder with full intents dropped it three times. Its session then expired | 10.2 s | 9.6 s |

**Fix.** A full queue drops resent copies first, and each client's newest proposal last. Among 97 slow runs with small limits and a high load, the longest time fell from 11.2 to 8.4 s, and the misses from 3 to 0.
These times are those of a prototype of the rule.

**Cost.** An eviction passes over the queue, and frees an eighth of it, so it can drop more than is needed. A batch counts only for the client of its first command. Nothing was measured on real processes.

**Attempts.** A full holder that defers a batch took seed 52003046 to 7.7 s. It showed no clear gain in a scenario, and can register more copies, so it was not kept. Eviction in the outgoing queues gained nothing.

**Tests.** `FullBacklogTest.singleWriteIsNotDroppedForTheBurstsOfAnotherClient` gets an unknown outcome without the fix. Planted bug: `full-queue-drops-single-write`.
Its first drafts were refused by a proxy, or allowed 700 ms where a write without a resend takes up to 864 ms.
`CampaignTest.writesResumeAlthoughOtherClientsOverflowTheProposalQueues` has the three seeds.

**Still open.** The expected failure now fails at admission: the load holds all credits of seoul-1, which refuses all 44 attempts as `overloaded`. Load and write have one client id, so a share for each client would not help.
An idle gateway that lags is refused in the same way by a proxy without credits. No fix was attempted.
