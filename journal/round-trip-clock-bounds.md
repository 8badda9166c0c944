# Comparing clocks by round trips

**Problem.** `LogClock` compared its clock with the send times of its peers' heartbeats. One direction cannot separate a gain from a delay, so it guessed with windows, baselines and a jitter estimate. Each guess had its bug:

- [WRONG-65](wrong-65-stalled-link-hides-fast-clocks.md) took a gain for a delay, and [OTHER-56](other-56-jitter-slows-log-time.md) and [OTHER-61](other-61-outage-disables-jitter-estimate.md) a delay for a gain.
- A review (a model) noticed that `discardLead` did not lower `confirmedNanos`. After 450 ms of jitter and an election, the confirmed time was 327 ms ahead of the log time, and the leader appended expiry commands early.
  Four versions of the test passed first. A handoff keeps the term and discards nothing, and the inventory ignores an expiry whose entry is before the deadline. A state machine that trusts `getDueCommands` would have acted on it, and the same value is stored for offline backups. The test is `LogTimeTest.electionAfterJitterMakesNoCommandDueEarly`.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Trust the leader's clock alone, or the median | Withdraws the tolerance of fast clocks |
| Keep the jitter estimate from before an outage | One more guess, and no fix of WRONG-65 |
| Each peer reports the lowest "entry's time plus its age on my clock" | Never early, also through failovers. But a fast leader or one outage makes it lag for good, and a cap on the lag loses the promise. It still needs a rule for discards |
| The rule below with a fixed margin | Needs about 500 ms for every cluster, and a delay that falls hides a gain |
| Bound the offset from both sides | Chosen |

## The rule

A heartbeat leaves at `s`, the peer replies at `c` on its own clock, and the reply arrives at `r`. The offset is then from `s - c` to `r - c`, whatever the delays. That costs one field in the reply.

- **Discard what is proven:** the excess of a lower bound over the lowest earlier upper bound. With correct clocks there is none, so log time loses nothing, and lateness does not add up.
- **Wait for what is not:** the present upper bound less the lowest lower bound at any entry. Between replies, the bounds widen by 12.5% of the elapsed time. This is the most that the clock can have gained on that peer since a hold began.
- **Limit one peer's effect.** A gain faster than 12.5% restarts that peer's comparison, as a stopped clock would otherwise stop all expiry. The wait is at most 1 s. The median of the peers covers faster gains, as before.

`JitterEstimator`, the windows and the discard at an election are gone. The package is no shorter.

## Numbers

The lateness of a hold of 150 s on `paired.yaml`, in simulated ms until its expiry is applied. 150 ms of it are log time's 0.1%. The busy log has an entry every 50 ms.

| Fault | 30b2e9ac, idle log | Now, idle | Now, busy |
|---|---|---|---|
| None | 487 | 442 | 562 |
| 0 to 200 ms of jitter on one peer's link, each way | 487 | 442 | 742 |
| The same, and a cut of 1 s every 25 s | 598 | 623 | 803 |
| 0 to 150 ms on the links from all peers | 549 | 523 | 583 |
| All clocks but one are 8% fast | 208 | 352 | 352 |
| The same, and that peer's link stalls for 700 ms | **-10,392** | 352 | 412 |
| All clocks but one are 10% fast | **-692** | 352 | 352 |

So the price is a constant of up to about 300 ms under jitter. On real processes, one run each: OTHER-56's hold of 120 s ended 0.48 s late (0.38 s before), and OTHER-61's of 60 s 0.43 s late (0.8 s before). WRONG-65 has run only in the simulator.

## What failed

- Adding the former margin of 100 ms to the wait broke three tests' bounds on lateness. It now applies only to the median's confirmation.
- `fastOscillatorDoesNotShortenHold` still missed its 495 ms, with 507. The leader now looks for due commands every 50 ms instead of 100.
- At first every reply lowered the floor, and OTHER-61's script failed with 0.69 s against its 0.55. A delay without an entry endangers no hold, so only entries lower it now. With writes during the cuts, that hold would still end about 0.7 s late: the leader does not know which entry a due command stems from.
- `hold_expires_early.py` once failed in its set-up because the leader changed, on an overloaded machine. It had not pinned the leader, and now does.

## What remains

A successor starts from its predecessor's log time, with that one's unproven gain. Its own wait is at least its round trip to the predecessor, which covers that gain if its clock is correct. If each of several leaders becomes fast only while it leads, each adds up to a round trip.
A peer counts from 1 s after its first reply. [WRONG-18](wrong-18-fast-clocks-end-holds.md) and [OTHER-57](other-57-slow-peer-lengthens-holds.md) have the cases that no design can end.

**Tests.** `LogClockTest` checks both properties under random delays and rates. The planted bugs are `jitter-counts-as-drift`, `unproven-gain-confirmed`, `entry-keeps-clock-floor` and `stopped-peer-slows-log-time`.

## Successive fast leaders

A [reviewer](review-of-impossible-rows.md) showed that the gains of successive leaders add up (WRONG-18).

| Option | Objection |
|---|---|
| Log time stands still for 100 ms at each takeover | It covers the test's 41 ms, but not a faster clock or a longer round trip. Every hold is then later by 100 ms for each handoff |
| The successor discards the gain that it can prove against its own boot clock, from the log times in the leaders' heartbeat replies | A gain below their round trip stays unproven, and still adds up between two distant replicas |
| It discards the gain that it cannot exclude, from the same samples, up to 1 s | Chosen (`InheritedGain`) |

The table has a 60 s hold's lateness in simulated ms, with handoffs between Tokyo and its neighbour, or London.

| Variant | Handoffs | Neighbour at 24%, 8%, 0% | London at 24%, 8%, 0% |
|---|---|---|---|
| No discard | 20 | **Early**, 179, 419 | 1,498, 2,428, 2,548 |
| Samples filtered to a slope of 12.5%, to ignore delayed replies | 20 | 30, 329, 419 | 2,346, 2,528, 2,548 |
| That, and a first sample when a leadership ends | 20 | **Early**, 329, 419 | 2,346, 2,479, 2,548 |
| **Unfiltered, with 25 ms for the gain between two replies** | 40 | 550, 1,239, 1,438 | 4,971, 5,599, 5,748 |

The filter was a wrong guess. A discard itself lowers the offset at 100%, so the filter hid that dip, and the gain after it. The second row passed only by its margin: it still lost 20 ms at each handoff.

**Cost.** Every hold is 25 ms later for each change of leader, and up to 1 s once after the successor has had a delayed reply. The 125 ms of a distant handoff were there before.
A successor that has restarted since its predecessor's last reply has no samples, and passes on one gain.

The reviewer then showed that the fixed 25 ms do not cover clocks that are 40% fast (`VeryFastLeadersTest`). A bound without a rate was tried: log time is monotonic, so between two replies it is at least the earlier one's.
That passed at 40%, but not at 100%, and its 100 ms for each takeover failed `LogTimeTest.successorThatReceivedTheLastEntryLateContinuesTheLeadersLogTime`. It was reverted, and that part of WRONG-18 stayed open.

### The sample at the takeover

Both attempts guessed the gain between a takeover and the first reply after it. The new leader knows the missing input: its log time after its own discard.
Replies could not carry it, as they come up to 100 ms later, and report the time at which the log stands still, which hides the dip.
Now a leader's heartbeats carry its corrected log time, and it sends one at its takeover. Each leadership then starts at or below the offset at which the previous one started, so no gain adds up, and the 25 ms are deleted.
A dip between two heartbeats can hide a gain once for each hold. The fast clock itself times the heartbeats, so that gain is below 100 ms at any rate, which expiry always waits.

Sampling the entries instead was considered, as only they begin holds. It was not built: pacing and catch-up deliver them late, which would make every hold late.

Lateness of a 60 s hold after 40 handoffs, in simulated ms. `FastLeadersTest` has all these cases, and includes the case of `VeryFastLeadersTest`.

| The leader's clocks are fast by | 0% | 8% | 24% | 40% | 100% | 300% |
|---|---|---|---|---|---|---|
| Neighbour, before | 1,438 | 1,239 | 550 | **Early** | **Early** | Not run |
| Neighbour | 430 | 408 | 392 | 476 | 390 | 9,007 |
| London | 4,750 | 4,585 | 4,597 | 4,697 | 4,659 | 13,398 |

At 300% the hold is late, probably because a leader and its successor both discard one gain. That was not traced, as late is the safe side.

## The exact rules of log time

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

| Rule | |
|---|---|
| Jumps | A step that exceeds the wall clock's by 15 ms counts only as long as the wall clock's |
| Bounds | A heartbeat's reply carries the replier's boot clock, which bounds the offset between the two clocks to within the round trip. A gain is proven if a lower bound exceeds an earlier upper bound by 20 ms and 0.1%, so no delay proves one |
| Fast clocks | A replica discards a proven gain on more than half of the peers that replied in the last 400 ms. It also discards one on any single peer, unless it grew faster than 12.5% or the peer was silent for 4 s |
| A new leader | Its log time stands still for as long as its predecessors' may have gained on its own boot clock, by their heartbeats from their takeover on. With correct clocks, that is the excess delay of the slowest recent heartbeat, up to 1 s |
| Expiry | A command is due 100 ms after the clocks of half of those peers have confirmed its log time. It also waits for the largest unproven gain that any peer's bounds allow since an entry, up to 1 s. The leader checks every 50 ms |
| An idle log | A replica that is 500 ms behind adopts the leader's log time, if both have the same last entry. Until it has had a leader's, it adopts that of any such peer |
| Backups | An online backup has the present log time, and an offline one that of its last entry, or the later one that an idle replica stores every 250 ms. After a restore, log time stands still until an election quorum has the state |
| Remaining time | `expires_in_s` uses an upper bound on the log times of all replicas. The leader's heartbeat replies bound those that a replica does not reach |
