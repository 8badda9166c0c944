# One failure detector, and one choice of successor

**Problem.** Four classes each timed the replica's own ticks, two kept the arrival times of heartbeats, and six branches of `LeaderRole` each chose a successor.
The aim was one adaptive timeout and one function, with the fault tests unchanged.

## Kept

| Before | Now |
|---|---|
| `StallAllowance`, `VoterStalls`, `RecentStall`, the evidence in `LeaderSuspicion`, and a copy of the allowance in `TermState` | `FailureDetector`. `LeaderSuspicion` only counts the suspicions |
| Three tick timers and two timers of the last stall | One of each |
| A timer of each peer's last heartbeat, and another of the leader's | One time in `PeerTable` |
| Six choices of a successor, with three rules for excluded leaders | `LeaderHealth` returns an `Impairment`, whose `selectSuccessor` has one rule |

All 1,320 scenarios passed unchanged after that step. No message was removed.

## Not merged

These were decided by reading the tests, not by building the alternative.

- **One timeout for all evidence.** A follower's stall of 200 ms must be forgotten after 10 s, while a leader's gap of 340 ms must still count after 12 s (`SuspicionTest`). One decay cannot do both.
- **`SlowReplicas`** compares replicas that all answer in time, from the matrix of round trips. It shares no input with the detector.
- **`LinkHealth` and its four probe messages.** `BacklogAttributionTest` requires telling a leader's slow uplink from a load that no link carries, and only a probe differs between those.
- **`HolderBackoff`** looked redundant, as its planted bug survived. With a shared queue it is. With fair queueing at 2 Mbit/s, writes resume after 40 s and 3 elections with it, and after 143 s and 17 without.
  Its timeout of 4 s barely covered the queued appends, and expired once the holder campaigned 0.45 s sooner. With 6 s, writes resume after 25 to 71 s at 1 to 3.2 Mbit/s, against 26 to 108 s.
  The check of answered heartbeats is needed too, for a revert within one second of the disk counter. Both now have such a test.

## Stalls

Simulated seconds until an election is won, with the leader's region dead and leases off.

| Stalled voters; stall, running period | Before | Failed peers of a stalled voter do not rank | And suspicions end by observed time |
|---|---|---|---|
| 1; 2.8 s, 8 ms | 11.4 | 8.6 | 8.6, or 3.0 if it is the best candidate |
| 2; 2.2 s, 50 ms | 8.7 | 6.5 | 6.5 |
| 4; 3 s, 150 ms | 12.0 | 9.0 | 9.0 |
| All 8 without the leader; 2.8 s, 250 ms | 11.7 | 11.7 | 5.6 |

**HANG-24.** The journal blamed the withholding, but the election took four running periods without it too. After a stall, queued replies made a dead replica seem connected.
The stalled voter reported it as the best candidate, and the real one waited a period. With leases on, the voter must also cease its promises in its first period, although the leader's queued messages have just arrived.
Three periods remain: one shows the stall, one grants the pre-vote, and one votes. So stalls of up to 3 s now take under 10 s. Asking for pre-votes without a quorum in contact would save one more, and was not tried.

**HANG-26 stays open.** With all replicas stalled for 2.8 s, no write reaches every gateway in 30 s, although the election takes 5.6 s. With 1.5 s it takes 14.5 s, and with 1 s 7.9.
Five voters that stall for 2.2 or 2.8 s took 10.4 and 12.9 s with leases on, and under 9 s without. Some bound is forced: a write needs a step of its gateway, of another replica and of the gateway again, so stalls of 10 s defeat any protocol. The present bound is not.

**HANG-25 stays open.** The candidate that outranks all peers no longer waits for their reports, without which stalls of 300 ms took 10.1 s. Before that change, its writes resumed after 14.9 s instead of 19, since a silent voter keeps its rank for the shared allowance. The wait for absent holders still takes 9.5 s of that.
Counting whole stalls if four peers' clocks confirm them gave an election after 9.8 s, and writes still later than 10 s. It also let a jump of those five clocks shorten that wait and the withholding, so it was removed.

## The silence timeout

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

A leader is suspected after 250 ms without its messages. On busy machines an election would only add to each stall, so these rules lengthen that.

| Evidence | Effect |
|---|---|
| A gap between this leader's messages | The timeout is about twice its longest gap, until it has had none for 30 s |
| A long tick of the follower itself | It counts for at most 20 ms of silence. The timeout is at least 5 times its excess over 40 ms, up to 3 s, with a half-life of 5 s, as far as a peer reports the same. For that long a silent voter also keeps its rank. That also delays the pre-vote, unless the leader's process has ended |
| A suspect's next heartbeat shows that it had only stalled | The timeout is at least 500 ms for 10 s |
