# Independent test of grants, the index window and elections

An independent tester (a model) wrote this, and none of the code under test. All runs shared three cores of a busy machine, so no latency here is a measurement.

## Found

**A handoff before a term's first commit broke the padding's argument.** [That argument](ids-survive-a-recovery.md) takes a commit in a term as proof of the term's whole padding.
Only the elected leader enforced it. A forced handoff, for a stalled disk or a log replay, can precede the first commit, and its target committed whatever prefix the followers had.
A later leader would then pad one window where three or five are needed. An index could get two commands, and after a recovery an id could name another write.

I found it by reading. `IndexWindowTest.handoffTargetCommitsNoPartOfItsPredecessorsPadding` showed the partial commit; I did not script the further failures up to a wrong id.
The rule now holds for every leader that knows of no commit in its term.

**The `sunlog log` of 30b2e9ac fails against this release**, at the fourth entry of a new log: `Index 4 out of bounds for length 4`. Its JSON writer throws on any unknown field,
here `inventory_disk_bytes`. Its `status --json` fails likewise. This release's writer skips such fields. The upgrade procedure already replaces the command, and now names `log` too.

## Real processes

The load was `two-sales.yaml` with fewer events, on nine replicas. Every history was linearizable, with no lost or duplicated write. The first three rows preceded the fix.

| Run | Operations | Faults | Regional reads |
|---|---|---|---|
| Default settings, 600 a second | 179,581 | 16: pauses, kills, isolations and a rollback of holders, witnesses and the leader, and short cuts between witnesses | 27% in Frankfurt, about half in London and Virginia |
| `leases` turned on by nine restarts, and off again on three | 108,230 | 12 restarts by SIGTERM or SIGKILL, 6 pauses, 3 isolations | 35% in Frankfurt; about 30% of all reads used leases |
| The `bench` of 30b2e9ac, with its client, feed consumer and checker, beside that run | 59,934 | The same. The cluster had 10 elections and 137 grants in all | As above |
| Leader pinned to Virginia, so that both sales are granted; 900 a second | 135,407 | 9, with a flapping link between two witnesses | 70% in Frankfurt, 41% in Tokyo |

The first run had 65 unknown outcomes, all in Tokyo, in the second in which service resumed after 6 s without an election quorum. I did not trace them; a gateway's limit during an outage would explain them.
A region that has failed gets no grant for 20 to 160 s, which lowered the regional share, and so the strength of the later faults.

| Other check | Result |
|---|---|
| The Java and JavaScript checkouts of 30b2e9ac, twice each, during the second run | All completed |
| Its `ArenaSale`, with three pauses of the leader | Its cache and its export from the feed equal the cluster |
| `check_interrupted_recoveries.py 154 3` | 1,802 acknowledged writes; those in the survivor's log kept their ids |
| 30b2e9ac killed under load, and recovered from one disk by this release | All 302 sales kept, 28 with new ids, and no id names another order |

## Changed tests

| Test | Verdict |
|---|---|
| `SnapshotTest.divergeOldLeader` | Was weaker. The old leader now wins three elections without replicating, so its log again extends beyond the snapshot |
| `BatchEntryTest`, a probe inside a batch | Was weaker: both parameters took one path. A follower now receives only the second leader's first entry, and the original assertion is back |
| The refusal without `moveCommand`, and execution with new ids | Had no test. `RenumberedTailTest` writes a tail of protocol 3 to the survivor's disk |
| `check_interrupted_recoveries.py` | Compared only an id's first letter. It now requires the acknowledged id, and refuses any id beyond the surviving log |
| `UncommittedTailTest`, `RecoveryTailTest`, `MovedWrites` | Accepted: they assert the new contract, and `MovedWrites` is stricter |
| The grant tests that drop `ReleaseRequest` only to the holder, or silence the third witness | Accepted: the lease's rule is still the only thing that can pass them |
| `lateRenewalDoesNotRestoreRevokedGrant`, 515 ms instead of 550 | Accepted: it still asserts the expiry and the term lease before the read |
| `restartedHolderDoesNotUseGrantOfItsEarlierStart`, `failedHolder...[RESTART]`, `ClockTokenTest`, `ScopeMeterTest`, `GrantTest` | Accepted: new contract, with equal or more assertions |
| `lateBallotDoesNotSpendTheVotesOfOrdinaryElection` | Accepted: same assertions, for a ballot that now starts with seven suspicions |

The six planted bugs of the index window and the missing digest, and three new ones, are each caught by their own test. With the fix, 300 standard and 200 rollback seeds passed.

## Impossibility arguments

| Row | Verdict |
|---|---|
| HANG-35, both rows | **Agree.** After a reboot nothing tells an old volume from a current one. In the second run only two replicas have failed and the only copy is on a running one, so any timeout loses a sale. Each has a test of that run |
| HANG-49 | **Agree**, for the same reason, with its test. The partial message is the only evidence that the holder runs, and it is equal in both runs |
| HANG-87 | **Disagree.** The leader runs and answers the restarted voter. The second run needs that leader reverted with its memory, yet `restartedVoterDoesNotWaitForEntriesThatTheirWriterHasNotCommitted` already trusts a writer's report. The argument itself names a design that may end the row. It stays open |
| HANG-90 | **Disagree.** The first run needs a follower that has an entry which the leader has not synced. A leader that syncs before it sends has no such run, at the price of one serial fsync for each write. That is a trade-off, and the second run has no test. It stays open |
| New ids for an earlier release's uncertain tail | **Agree.** Those leaders did not pad, so the survivor's files are equal whether or not a lost leader reissued the index. `RenumberedTailTest` tests the safe behaviour |

## Not checked

A reverted machine on real processes, any rate near the main job's, a failover with the largest window, and feed reads of a backup inside padding.
