# WRONG-322: an empty replacement released a grant whose witnesses still answered

A tester (a model) found it on nine real processes. Frankfurt and London were cut off with an open grant, and the operator replaced the unreachable `london-1` by an empty process on the leader's side.
The leader revoked the grant and sold a seat, and Frankfurt read it as free, 10 times of 10.

**Cause.** Any other start of a witness released its grant, "as the one that it names has ended". Only a data directory's lock shows that, and only for a start on that directory.

## Options

| Option | Result |
|---|---|
| Refuse the release of a flagged or copied disk, as the tester proposed | Not enough. The replacement rejoins within a second, and is then neither. As a voter it could also complete an election quorum, and so end the grant's term without any of its witnesses. The model shows that (`REJOIN_UNDER_GRANT`) |
| Only the named start releases | Three restarted witnesses would block their events until an election, which a working leader prevents |
| Only a voter's later start releases | With four replicas down and one witness back, too few peers verify it, and its rejoin waits for the release. It would never end |
| **Chosen:** a later start releases if it is a voter, or if its disk is reliable and its mark is not behind the leader's record; and no replica rejoins while an open grant names another start of it | Below |

The rule for rejoins makes "voter" sufficient: a directory that became a voter after the grant was verified, and a copy needs the replies of all peers for that, so the other witnesses have seen its boot id and released.
Both rules are the leader's, so no message changed.

## Cost

With at most two failures another witness releases at once, and a rejoin waits for nothing more. If all three witnesses lose their disks, or one returns damaged while two stay down, nothing distinguishes that from the partition above.
Writes to their events then wait, where they used to continue, and the replacements stay learners. The way out is a returning witness, or a restart of the leader and `sunlog recover`, in which the operator vouches that the old processes have ended.

Two cases are not covered. `recover` beside three replaced processes that still run lets those answer regional reads. So does a block-level clone of a running witness that is newer than the leader's last contact with it: no replica can tell that from a restart.

## Tests

`WitnessFailureTest.replacementOfAnUnreachableWitnessEndsNoGrant` has an empty, a copied and an old directory, and all three fail without the fix.
Two further tests there cover the unverified restart and the recovery. The models `grant-new-*` have the replacement and each missing rule.

A [review](review-of-the-bug-round.md) gave the two uncovered cases a known issue. `WitnessFailureTest.currentVolumeCloneOfAnUnreachableWitnessEndsNoGrant` is expected to fail: the sale succeeds beside the open grant.
To the other six, that run equals `lossOfAllWitnessesStopsOnlyWritesToTheirEventsUntilOneReturns`, in which it must.

## Are the two cases without a fix?

The recovery's case was staged as two runs with one seed, as a simulated replica has one process. In one the replacements recover and sell a seat. In the other the old witnesses run on, and answered a read of that seat after the sale's time. Nothing ended that, however long the partition lasted.

**Without a clock, yes.** The old witnesses receive nothing from the other side, so only time can change their answer. To the other side the run equals one in which they have ended, and there a restart or a recovery must end the grant, or its events are never written again.

**With a clock, mostly not.** "No fix" had been too quick: a witness may release at any time, so a timeout adds no assumption to the reads' safety.

| Option | Result |
|---|---|
| **A witness releases its grants after 10 s without a leader's message** | Chosen. One more condition of an existing release. The stale reads now need a clone or a recovery within 10 s of the witnesses' last message from a leader, or a pause of their machines |
| 3 s | It would also end regional reads during a slow election of a healthy cluster. By 10 s that election has ended the grant anyway |
| A later start's release and a recovery also wait for those 10 s | Not built. It closes the first 10 s only if no clock pauses, and the leader cannot know when a one-way link last delivered its message. It also delays every return of one of three failed witnesses, which `restartedWitnessEndsGrantAlthoughTooFewPeersVerifyItsDisk` limits to 3 s |

**Cost.** Three witnesses that are cut off together answer their region's reads for 10 s, instead of throughout the partition.

**Tests.** `WitnessFailureTest.laterRecoveryBesideRunningWitnessesCausesNoStaleRead` failed before the change. `immediateRecoveryBesideRunningWitnessesCausesNoStaleRead` is expected to fail.
