# WRONG-18: jumping or fast clocks end a hold early

Found by an independent tester of clocks (a model).

## Symptom

A 10 s hold ended after 7.6 s when the monotonic clocks jumped in steps of 80 ms, and after 9.6 s when all clocks ran 5% fast.

## Cause

Log time followed the leader's capped clock alone, which counts every step of up to 100 ms.

## Fix

Log time has a clock of its own, `LogClock`, which other clocks can only slow down.

- A step that exceeds the wall clock's by 15 ms counts only as long as the wall clock's.
- Heartbeats already carry their sender's boot clock. A command becomes due only at a log time that one peer's clock confirms.
- A lead over all peers that lasts for 400 ms is discarded, and so is a new leader's lead before its first entry. A further 100 ms before each expiry cover what a failed leader had yet to discard; that suffices for a clock that is 10% fast.

Comparing the followers' log times was the first idea. It proves nothing under load, since each entry resets them to the leader's.

**What remains:** if every clock of the leader and of a peer is equally fast, holds are short by that rate. The tester's script does this to all replicas. Such a run is identical, for every process, to one with correct clocks on a slightly slower network, so no fix exists. A wider margin only moves the rate at which it shows, and lengthens every hold.

## Tests

`LogTimeTest` and `LocalLogTimeTest`; `equallyFastClocksOnAllReplicasDoNotShortenHold` is expected to fail. The planted bugs are `log-time-counts-short-jumps`, `log-clock-keeps-lead` and `expiry-by-own-clock`. Four older planted bugs of the capped clock now name `LocalLogTimeTest`, as peers would mask them. The campaign does not inject fast clocks, which are outside the leases' assumption.

On real processes, `k9_hold_expires_early.py` still fails, but only for 5% on all replicas (9.74 s). With its jumps the hold lasts 10.33 s. `tools/reproductions/clocks/hold_expires_early.py` gives the leader alone those faults in all its clocks, and passes.

## Cost

Holds and other due commands are 100 to 200 ms later. If the delay of every peer's heartbeats rises by more than 20 ms for 400 ms, log time loses the excess. No message or format changes.

## A minority of fast clocks

One peer's confirmation sufficed, so two fast clocks of nine shortened a hold. Half of the peers heard in the last 400 ms must now confirm a time, and the lead over that half is discarded. `ClockFaultTest.fastClocksOfLeaderAndThreePeersDoNotShortenHold` failed before. The planted bug is `one-peer-confirms-log-time`.

The cost is that log time loses a rise in the delay of most peers' heartbeats, not only of all. Following the slowest peer was rejected: one stopped clock would then stop every expiry. With most clocks fast, the run equals one in which the few others are slow, and with all of them fast the argument above applies.

## A majority of fast clocks

The two runs above need not get different answers, because a hold may expire late. Log time now also discards a lead over any one peer, if it grew by at most 50 ms in a window of 400 ms.
A faster growth is a delay or a stopped clock, and only moves that peer's baseline. One correct clock thus suffices, and no clock can stop the expiry.

**Cost.** One peer whose clock is up to about 15% slow lengthens every hold by that rate. A lasting rise of 20 to 70 ms in the delay of one peer's heartbeats costs log time up to 50 ms.

**Test.** `LogTimeTest.onePeersCorrectClockKeepsHold` and `onePeersSlowClockDelaysExpiryByABoundedTime`. The planted bug is `slowest-peer-ignored`.
The new rule also covers the gradual gain that caught `one-peer-confirms-log-time`, which now names a test with jumps.

**The wall clock as a witness** was built the same way, with a limit of 10%, and removed. It failed two tests of `LocalLogTimeTest`, which require that a slewed or stopped wall clock does not slow log time.
On Linux it also has the rate of the boot clock, which the heartbeats already carry.

**What remains** is the run in which all clocks are fast, which has no fix, and a majority that is over 10% fast or jumps. The latter equals a minority whose clocks are that slow, or stop. Any limit on their effect leaves such a rate, and without a limit one stopped clock keeps every hold for ever.

## Why the rest is impossible

Take any run, multiply every clock's rate by k, and divide every delay of a message or a disk by k. Each replica sees the same events at the same readings, so it expires the hold at the same reading.
Both runs are in the fault model, which bounds no delay.

| Case | The run that looks the same | What that run requires |
|---|---|---|
| All clocks are k times too fast | All clocks are correct | Expiry at a reading of about `ttl_s`. Any margin fails for a larger k |
| The only correct peer is cut off | That peer is dead | Expiry with any 7 replicas |
| All clocks but a minority's are k times too fast | The minority's run at 1/k, and stop as k grows | Expiry although two replicas' clocks are stopped |

The third case leaves only the choice of the limit: tolerating k lets one slow clock lengthen every hold by k ([OTHER-57](other-57-slow-peer-lengthens-holds.md)). It stays at 10%.

**What could be fixed.** One distant correct clock did not suffice at exactly 10%: a hold of 150 s ended 0.69 s early. And a fast leader kept its gain for a window of 400 ms, which its successor inherited.
[Round-trip bounds](round-trip-clock-bounds.md) fix the first, and discard at each reply. `successorDoesNotInheritTheGainOfFastClocks` now also runs at 40%.

**Safe behaviour.** The expected failure became `LogTimeTest.equallyFastClocksOnAllReplicasShortenHoldOnlyByTheirRate`. The hold lasts `ttl_s` on the fast clocks, its seat is sold once, and its own purchase is rejected.
The [guarantees](../docs/concepts/guarantees.md#clock-assumptions) state the assumption.
