# WRONG-14: a machine that is reverted with its memory gives wrong answers

An independent tester of clocks (a model) found both cases on real processes, whose memory it saved and restored.

- A reverted leader that took a write before its first heartbeat was never refused. It sold seats twice, and stayed diverged after a restart.
- A reverted holder of a regional lease reported a sold seat as free.

## Cause

The detection compared the mark and the clock, which the reverted machine advances by itself. Its new entries had the terms and indexes of the lost ones.
New connections carried its messages before any heartbeat.

## Fix

A revert breaks the connections. `RevertDetector` ignores a reopened stream until its sender has passed a check, which names the heartbeats that it had answered,
its mark, and the SHA-256 of the last entry that it had sent. It cannot advance the first by itself, because it accepts no heartbeat on a reopened stream before that exchange.

A reverted leader appends before anything can warn it, and may restart before it is exposed. So:

- Peers compare a restarted replica's last entries with theirs by digest, before the reply that verifies it.
- After a restart or a reconnection, a former leader has its own uncommitted entries sent again, and compares the bytes. The metadata records that they are its own.
- An exposed leader discards them before it stops.

## Options

- A checksum chain in each append needs a stored value for every entry, which old logs and snapshots lack. It would also miss a lease holder that has lost only an intent. It was not built.
- Waiting for one heartbeat after a reconnection has the same gap.
- The first version compared every former leader's entries again. That broke `BatchEntryTest` for some minutes after it had landed, and cost a round trip without a possible revert.

## Peers without evidence

After that fix, a reverted leader could still reach only peers that had heard nothing from it since its snapshot. Two of them passed every check, and confirmed its stale reads.

No connection outlasts a revert. So `LeaderContinuity` lets a leader use a reopened stream, or a peer's new start, only once an older connection has carried the reply to a later heartbeat,
or once six peers have checked it. Until then it drops that peer's data messages and promises. It also withholds its reply to the peer's check, so that the peer takes none of its entries.
Gating only what the leader receives was rejected by reasoning: the two peers would have stored its forked entries.

A leader whose connections all break therefore waits for its sixth nearest peer, which can cost an election. It steps down if fewer than six reconnect.
The rule needs cluster protocol 3. `leaderThatReachesOnlyPeersWithoutEvidenceAnswersNoStaleRead` was expected to fail before it.
The planted bugs are `leader-trusts-new-connections` and `unconfirmed-leader-answers-checks`. This case has not run on real processes.

## What remains

If six peers have no evidence and the two holders of a lost sale are unreachable, three replicas have failed at once. The seven cannot tell that from a reset of the leader's connections,
after which writes must resume: this is the case of [LOSS-12](loss-12-rollback-without-evidence.md#what-no-fix-can-cover). A peer that has restarted sees no reopened stream, so it can store uncommitted entries of an unconfirmed leader.

A connection that carried no byte between the snapshot and the revert survives. Keepalives limit that to a machine that ran for less than 750 ms in between.

## Cost

After a reconnection, a stream's messages are dropped for one more round trip. One new message, in protocol 3, and one more byte of metadata, which e15b2a44 ignores.

## Tests

`RevertedMachineTest`, and `TransportTest.reportsOnlyLaterStreamsOfTheSameBootAsReopened`. Planted bugs: `reopened-stream-trusted`, `answered-heartbeats-not-checked`,
`restarted-log-not-compared`, `own-entries-matched-by-term`. The campaign reopens streams, but cannot revert memory, which takes a second, equal run.
`LogMonitor` now lets a reverted leader write a position twice; applying such an entry is still a violation.

`answered-heartbeats-not-checked` first survived, until the test also dropped the heartbeat replies, which expose a reverted clock by the older rule.

Both original scripts passed on real processes: the leader was refused in 3 of 3 reverts, and none of 200 reads was stale in 5 reverts of the holder.
The leader's script also passed with `--revert-clocks --isolation-s 3`.

## The exact rules

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

| Rule | Effect |
|---|---|
| Reopened stream | A replica ignores a stream that a peer has opened again, for the round trip of one check. The check names what it has seen of that peer: the heartbeats that the peer answered, its mark, and the digest of the last entry that it sent. The peer must remember all of it |
| Leader's new connections | A leader uses a reopened stream or a peer's new start only after a reply on an older connection, which no revert leaves, or after the checks of `e - 1` peers. Until then it does not answer that peer's check |
| Restart | A start with uncommitted entries gets each peer's check before its reply, with the digest of that peer's entry at the last position that they share. A snapshot's offer carries the digest of its last entry, which the receiver stores before the install. A last entry without a digest counts as different. The peer repeats the check until the start has passed it |
| Own entries | A former leader does not match its own uncommitted entries by term and index. Another leader sends them again, and it compares the bytes. If a snapshot replaces them instead, it neither applies them nor sends them to a peer, and fetches their feed records |
| Later entry | A leader that has not handed off has every entry of its term, and has made or offered every commit. Any heartbeat with a later one exposes it, also that of a restarted peer |
| Decreased mark | Peers drop a replica's messages while its heartbeats have an earlier mark than before, and permanently if their time is later |
