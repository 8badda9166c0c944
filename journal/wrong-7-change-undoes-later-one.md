# WRONG-7: change undoes later one

**Found by.** Independent testers of operations, consensus and histories (models).

**Symptom.** A change undid one that was submitted 60 ms later, or 1 s later during a leader's pause. After an outage the newest change was `superseded`.

**Cause.** The sender subtracted its real wait, less a fixed 250 ms, from a log time, which omits pauses and outages.

**Fix.** Tickets have the cluster time. The gateway dates a ticket back by its own wait and half the measured round trip, and replaces one that took too long; the Java client repeats a slow `prepare` once. The leader defers the acknowledgement until the ticket is older than the error of any other.

Three cases remained after this first fix. Overlapping changes that are closer than the error of the measured delay can be reordered. A caller's `ticket_delay_ms` that includes a long delay of the reply dates its change too early. Wrong wall clocks misdate a change that waits through a restart of all.

The deferral and the new message shifted the simulator's schedule, and eight scenario tests failed. Five of them also failed on other seeds without this change. `Scenario.startCluster` now continues when its move is applied, as it did before. Two failures remained, and both were fixed in the system: a grant to a holder that had just begun to drain, and new leaders that stepped down behind their own first appends.

**Cost.** A change is acknowledged no earlier than 100 ms plus half the longest round trip after its submission, at most 350 ms. A ticket's text has 4 more bytes from protocol 3 on.

**Test.** `ChangeOrderTest`, which catches four new planted bugs, `OperatorTranslationTest` and `CallLifecycleTest.ticketThatArrivesLateIsReplaced`. `changesCloserThanTheLinksAsymmetryKeepTheirOrder` is expected to fail.

**Rerun.** All four scripts pass. Two of them pin `lease`, and so ran with `leases=true`.

## The first change at a replica

`k7_delayed_change_undoes_later.py` later failed again, always in its first round. Timestamps showed why: on a loaded machine, a replica's first change took 0.4 to 1.2 s from its HTTP head to the protocol thread, while classes loaded, and was dated only there. The server now reads the clock when a request's head or gRPC message arrives, and the gateway dates the ticket back to that. A warm-up was rejected, because it covers only this one cause of a delay.

The gateway also assumed that its last attempt had reached the leader in half the round trip. It then compared the ticket with its own cluster time, to assign the attempt's excess to the way out or the way back. That caused WRONG-33, which has the present method.

**Cost.** One clock reading for each HTTP request and gRPC batch. No format or message changes.

**Test.** `SunlogServerTest.changeThatIsParsedLateDoesNotUndoLaterOne` and `ChangeOrderTest.changeThatIsDelayedTooBrieflyForAnotherAttemptDoesNotUndoLaterOne` failed without the fix. `changeWhoseAttemptsAreAllDelayedDoesNotUndoLaterOne` catches the planted bug `last-ticket-attempt-dated-late`.

## An ambiguous order

A caller's `ticket_delay_ms` of 2 s can precede the ticket or follow it. If step 2 arrives 2 s after the ticket was issued, the replicas cannot tell the two apart. Executing the change would undo a later one in the first run, and `superseded` is false in the second. We first concluded that no fix exists, which overlooked a third answer: a logged refusal is true in both.

The leader now answers `superseded` only if the conflicting change is later than the latest possible submission, and otherwise refuses. The same holds for a conflicting ticket with a later term but no later time, which belongs to an earlier change that waited through an election, or to a later one under clocks that were set back. A ticket that precedes an evicted one stays `superseded`, because it may have run.

**Cost.** In those cases the operator must repeat the newest change. One new request encoding in protocol 3.

**Test.** `changeWhoseTicketReachesItsCallerLateIsNotSuperseded` was the expected failure, `changeWhoseTwoStepsAreDelayedIsRefusedAndDoesNotUndoLaterOne` is its twin, and `changeIsNotSupersededByEarlierOneWithTicketOfLaterTerm` has the terms. The planted bug is `ambiguous-change-superseded`.

## Why the rest has no fix

Each remaining case has a twin run, in which every replica sees the same messages at the same readings of its own clocks, and the order of submission is the opposite. Any rule gives both the same answer.

- **The way from the caller.** A request that is delayed before its first byte is read equals one that is sent later, by any amount. If the later one runs, the delayed one undoes a later change. Only refusing every change of a setting that was ever changed avoids that.
- **An asymmetric link.** Move 30 ms of delay from the gateway's outgoing messages to its incoming ones, and shift its clocks and its caller by 30 ms. No round trip changes. `changesCloserThanTheLinksAsymmetryKeepTheirOrder` is one of these twins, so no rule can supersede there and execute in the other. Other replicas' clocks could expose one asymmetric link, but not an asymmetric site.

Refusing both twins is possible for the second case, and was not done. It would refuse the later of two changes up to half a round trip apart on healthy links, which `changeWhoseRepliesAreAllDelayedIsNotSuperseded` forbids, and the first case would still break the promise.

## A comparison with e15b2a44

e15b2a44 promised the order of changes that are over 250 ms apart. A developer (a model) ran 432 simulated cases on both versions: delays of 200, 450 and 800 ms, in either direction or both, between a caller and its gateway or on all links of that gateway.
They cover plain requests, one `prepare` and the Java client's two, gaps of 300 and 650 ms in both orders, and a second step of the other change that is prompt or 8 s late.

| The later change | e15b2a44 | Before this fix | Now |
|---|---|---|---|
| Is in force | 400 | 384 | 380 |
| Is refused, without effect | 0 | 12 | 40 |
| Is undone, or `superseded` | 32 | 36 | 12 |
| Of those, in force at e15b2a44 | | 20 | 0 |

The 20 regressions had two causes. A gateway subtracted at most 250 ms of its round trip, where e15b2a44 subtracted all but 250 ms. It now counts the part above 500 ms like a caller's wait.
And a delayed reply dated a ticket too early by its whole length, so an earlier change that arrived afterwards undid it. The entry now records that uncertainty, and a conflicting change from that interval is refused.
The 12 remaining cases are plain requests that take longer to reach a replica than the gap. Both versions fail them.

**Cost.** 30 of the 40 refusals ran at e15b2a44. Each has a twin with the delay in the other direction and the opposite order, so running the change would be wrong there.
In 2 cases a pin over a round trip of 1.6 s takes effect but times out, as it did before this fix. An uncertain ticket's entry has 4 more bytes in protocol 3, and its acknowledgement is deferred from its latest possible time.
Omitting a repeated attempt near the timeout did not remove the 2 timeouts, and was dropped.

**Test.** `DelayedChangeTest` has these cases, without the plain requests that are delayed by over 250 ms. The planted bugs are `long-round-trip-not-subtracted` and `ticket-uncertainty-not-logged`.

## An evicted change of an earlier term

An independent tester of the core (a model) saw by reading that evicted tickets were compared by term first. A change that waited through 256 others and an election thus undid a later one. The history now keeps the highest term and the highest time of all evicted tickets, and compares the time across terms too. `changeWithTicketOfLaterTermDoesNotUndoEvictedOne` failed before. It was not tried on real processes.
