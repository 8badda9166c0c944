# WRONG-13: lease reads are stale after pauses that stop clocks

Found by an independent tester of clocks (a model).

## Symptom

On default settings a sold seat read as free after pauses that stopped the clocks of a caller and of two replicas. The pauses did not have to overlap, and a backward step of the gateway's clocks could replace the caller's pause.

## Cause

A lease is a statement about elapsed time. If every clock that a read consults has stopped, the run is indistinguishable, for all three processes, from one without a pause, in which the read must be answered. No local check can tell them apart; only a message from a third replica can, and that is the `leader` rule.

Two defects widened the case. `Lease.holdsAt` put no bound on the token's age, so whatever the caller's clock had omitted was added to the lease. And `ProtocolLoop` published its time only in a tick, which a backward step postpones, so tokens were too low.

## Fix

`TuningPolicy.AUTOMATIC`, and with it the server, the local cluster, `init` and `NodeBuilder`, has leases off. A file or stored pin with `read_strategy: lease` starts, and gets reads without clocks. We considered letting that pin turn leases on, and rejected it: the assumption should be accepted explicitly.

With leases on, a gateway uses none if its capped clock is more than 100 ms past the caller's time. It publishes its time in every iteration, a token issued across a backward step is unusable, and the lease clock never goes back.

**What remains:** under `leases: true`, a read is stale if the caller's clock stops for about as long as the gateway's. By the argument above it cannot be fixed.

## Tests

`StoppedCallerClockTest`; its `leasesGiveNoStaleRead` is the same scenario as the default's, and is expected to fail. `ReplicaTimeTest` has the backward step. The planted bug is `caller-time-behind-gateway`. The simulator, the controller's and the server's tests keep leases on, and `FaultRunTest` runs with both settings.

On real processes, `stale_read_after_disjoint_pauses.py` and `stale_read_after_backward_step.py` pass. `k9_conditions.py` waits for a lease read in its set-up, so `tools/reproductions/clocks/stale_read_on_default_settings.py` replaces it: 3 of 4 trials are stale at e15b2a44, and none now.

## Cost

On default settings, the sale's read p99 rises from 5 / 4 / 5 ms to 37 / 23 / 81 ms, and the mean of all operations from 27 to 67 ms. That was measured at e15b2a44 with `leases: false`, in the main job at 0.2 of its length. With leases on, a read that takes 100 ms longer to arrive than its token's request uses no lease.

## The two runs

In both, a caller, its gateway and one peer are cut off from the other seven replicas at time t, while the lease is valid. In run A, the caller reads at once.
In run B, a hypervisor stops all three with all their clocks at t. The seven wait out the lease, elect a leader and sell the seat. The three resume, and the caller reads.
Each of the three has the same state, clock readings and messages in A and B, so the read gets the same answer. In B it is stale.
Only two rules avoid that. The read can wait for a third replica in A too, which is `leases: false`. Or the seven can wait for the two in B, which breaks the promise that writes resume with any seven.

## Stops that do not overlap

Let the caller be idle after it gets its token. Its clock stops for a time P, while the gateway runs and renews its lease. Then the caller runs, and the gateway and its peer stop for P, in which the seven sell the seat.
At the read, each of the three clocks has advanced by P since the token. That equals a run of length P without any stop, in which the gateway was cut off at the last instant, and must answer. `CallerTime.isBehind` already refuses the runs in which the two stops differ by more than its allowance.
A fresher token needs a round trip to the gateway, and only shortens the interval. So no part is left to fix.

## Safe behaviour

The expected failure became two tests of `StoppedCallerClockTest`. In `leasesGiveNoStaleReadIfOneReplicasClockRuns`, the caller and either replica stop.
In `threeStoppedClocksAffectNoWriteAndNoReadAfterTheLease`, all three stop: a second order for the seat fails, and after 1 s no read is answered.
The [guarantees](../docs/concepts/guarantees.md#clock-assumptions) state the assumption.
