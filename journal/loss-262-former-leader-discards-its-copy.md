# LOSS-262: a restarted leader discarded its intact copy of a feed record

**Found by** [the campaign of 0.1.0](campaign-of-0-1-0.md#loss-262), with three replicas. A reviewer (a model) then scripted it with nine.

**Symptom.** The leader and two followers commit a sale, and the leader loses power before it has stored that commit. The other six skip the record with a snapshot. The leader returns, installs a snapshot too, and discards its entry. Two lost disks then lose the record, though not the sale.

**Cause.** A restarted leader may be [a reverted machine with a fork](wrong-61-snapshot-offer-commits-fork.md), so no position proved its last entries committed, and nothing compared them by content.

## Fix

Before the install, `OwnTailComparison` decides the entries that the position would prove:

| The connected peers | The former leader |
|---|---|
| Store some of these records | Compares the last 256 of them, and commits its entries through the last match. A difference ends the comparison, and the entries are discarded as before |
| Have expired them | Discards them |
| Are all of the peers, have all passed them, and store none | Commits them. The other two holders have lost their disks, so a revert would be a third failure |
| Store none, and some peer is absent | Keeps its log, and waits for that peer. It votes, and its clients are proxied |
| The same, but commits or an election need its catch-up | Installs the snapshot, and keeps their records as [unconfirmed](#unconfirmed-records) |

## Options

| Option | Result |
|---|---|
| `DigestRequest` for the last index, as the review suggested | It compares one command. Two orders of a batch could be swapped before an equal last one, so a page of records is compared instead, with the existing transfer |
| Each receiver of a snapshot first fetches the skipped records that have few copies | That is all that it has missed, before it can vote or count. It makes HANG-21 worse |
| Digests of each term's end in the metadata | The leader's durable log can end anywhere before that |
| Trust the position whenever no reachable peer has the record | With one reverted machine and two crashed ones, the feed would publish writes that never happened |
| Wait even when writes need this replica | Writes would stop with seven replicas connected |
| Execute the entries into a detached feed segment, and attach that only if the holders never return | At first rejected, as the state machine would hold uncommitted effects until the install completes, which can fail. Built later, see below |

**Cost.** Such an install starts one round trip later. While the other two holders are down, the former leader is not ready.

**Tests.** `FormerLeaderFeedTest` scripts each row on nine replicas, and replaces the single seed. `ForkedLogInstallTest` covers the difference.
`SimulatedCluster.acceptFeedLoss` no longer excuses a record that a stopped replica stores, or that a replica can compute from its durable log.

## Unconfirmed records

The last row stayed open at first. With nine replicas it took `w` = 7 or an election that needed this log, while both other holders were down, and then the loss of both of their disks.
The second instance that seemed to be needed already exists: once the install has succeeded, the old state is free to take uncommitted effects.

- `Applier.installState` hands the replaced state and the undecided entries to the snapshot thread. That executes them into `unconfirmed-feed-I-J`, before it deletes the old state's files.
- `UnconfirmedRecords` applies the table's third row later: once all peers have passed one of the records and none stores it, the file becomes a detached segment, and is attached like any other.
- If a holder returns with its disk, the replica fetches the records from it, and the file is deleted unread.

| Option | Result |
|---|---|
| Write an ordinary detached segment | That is attached as soon as no *reachable* peer has the records, which equals trusting the position. Rejected by reasoning |
| Execute on the protocol thread, before the state is replaced | Delays the acknowledgements that writes wait for, and all results must fit in memory. Rejected by reasoning |
| Execute in the execution queue | Queries, backups and snapshots would each need a guard, and the old files a deferred deletion. Rejected by reasoning |
| **Execute on the snapshot thread** | Chosen. Its queue orders the deletions, the records stream to disk, and the catch-up does not wait |
| Always report the records as stored, so that no peer declares them absent | A peer fetches the newest gap with few copies first. It would be refused forever, and never fetch the older gaps. Rejected by reading `FeedFetcher` |
| Report them only while all peers are connected | Built, and `unconfirmedCopySurvivesAPowerLossAndIsNeverAbsent` failed: a rebuilt holder saw all replicas before the leader did, and declared the sale absent for a moment. A reader would have skipped it |
| **The same, and an index becomes absent only after all replicas have been connected for 2 s** | Chosen |

A query that was passed to a client loop keeps its state after an install, and could have seen the uncommitted effects. The state is therefore handed over only if no query task is unfinished, which takes one counter for each batch.

**Cost.** An index that has lost every copy reads as `log_compacted` up to 2 s later, if the last replica has only just connected. The replaced state stays in memory while its entries execute. No format changes: 0.1.0 ignores the new file.

**Limits.** The records are still lost, in the same schedule, after one more fault: the former leader crashes between the install and the fsync of the file, an event that the entries need is damaged on its disk, or a client loop stalls in a query for the whole transfer.
`leaderKeepsItsCopyIfItCrashesJustAfterTheInstall` shows the first, and is expected to fail. The other two have no test.
If only the former leader cannot reach some peer when the holders are replaced, the others declare the indexes absent until that link returns.

**Tests.** In `FormerLeaderFeedTest`, `leaderKeepsItsCopyAlthoughWritesNeedIt` was the expected failure, and the two `unconfirmedCopy...` tests cover a restart and the rule. `DelegatedReadInstallTest` covers the query.

## The records before the install

The replaced state was the wrong place. It is free only after the install has discarded the entries, so a crash in between lost them. Queries could still read it. And [a tester](independent-test-of-the-speed-changes.md) (a model) saw that a cold query's reservation could evict from it while the snapshot thread applied entries.
All three have one cause, and the handover was removed, with its count of unfinished queries.

`OwnTailSaver` now runs between the end of the transfer and the install:

1. The replica saves a snapshot of its own applied state.
2. The snapshot thread opens a second instance from it, executes the undecided entries, syncs their records, and discards the instance. That takes the heap that the installed state gets next.
3. Only then does the install start.

| Option | Result |
|---|---|
| Keep the old snapshot and the entries after the install, and execute them at the next start | A second format on disk, and the queries remain. Rejected by reasoning |
| Execute on the live state, between the verification of the transfer and its publication | The replica has no state meanwhile, and must wait for a stalled query or fence it under the hot path's locks. Rejected by reasoning |
| Open the latest existing snapshot, and replay the log after it | Up to 2 s of execution, and storage must read entries that the cache has dropped. Rejected by reasoning |
| A new snapshot and a second instance, once | The live state had the event in memory, but the second instance must read it. Damage in its stored bytes would lose a record that survived before |
| **The same, and once more after a failed read** | Chosen. The first instance hears of the damage, and its next snapshot rewrites what is resident |

**Cost.** Such an install starts later, by one incremental snapshot, one opening of it and the entries' execution. Writes may be waiting for it. Other installs are unchanged.

**What remains is impossible.** The event is damaged on the former leader's disk and is not in its memory, and both other holders lose their disks.
A record has its command's result, which depends on the event as it was before the command. Two runs can differ only in the damaged bytes, such as a seat that is free or held, and in later writes that only the lost disks recorded and that undo the difference.
Every remaining disk is then equal, and the results differ. So no replica can compute the record. That takes damage to all three holders' disks. The commands themselves stay in the `discarded` file.
That argument covers only the damaged event's records. The [review](review-of-the-outage-fixes.md) points out that the replay stops there, so later records of intact events are lost too. The next section computes those.

**Tests.** In `FormerLeaderFeedTest`:

- `leaderKeepsItsCopyIfItCrashesJustAfterTheInstall` was the expected failure. `...IfItLosesPowerDuringTheInstall` has three points; 20 points, every fourth disk operation, passed once.
- `undecidedEntriesDoNotExecuteOnTheReplacedState` covers the two owners, and `...IfTheResidentEventIsDamagedOnItsDisk` the second attempt.
- `recordIsAbsentIfTheEvictedEventIsDamagedOnTheLastHoldersDisk` has the safe behaviour of the impossible case, and `...IfTheEvictedEventIsDamagedOnItsDisk` is expected to fail.

`FormerLeaderQueryTest` stalls a query on a client loop throughout. It replaces `DelegatedReadInstallTest.replacedStateTakesUncommittedEntriesOnlyAfterItsQueries`, which asserted that the records are dropped in that case.

## The records after a damaged event

The replay now continues, and omits only the records whose result it cannot prove. A skipped command reaches a later result in four ways:

| Path | A later record is omitted if |
|---|---|
| Its events, including the intact ones of a transaction | It names one of them |
| Their groups | A group's limit or membership decides it |
| The totals, which the budgets and capacities compare | It can be rejected for one, and that is closer than the greatest growth of the skipped commands: about 73 KiB for each sale of a seat |
| The size of its result, which decides which results the sessions drop | It is a retry, or arrived after a later write of its client |

`PartialInventoryReplay` has the first three, behind `Pager.startPartialReplay`, and `ReplayGaps` the fourth. An embedded pager without that method ends the replay as before.

| Option | Result |
|---|---|
| Skip by `getCommandScope` in the core | Wrong for groups, budgets and sessions. Rejected by reading |
| Load a command's units first, and skip it if that fails | With known damage a group loads all its members, so records that survived before would be lost. Rejected by reading |
| Treat every sequence as certain | Built as a check: `ReplayGapsTest` then finds a record whose disposition differs from the true one |
| **Execute, and track what a failed command names** | Chosen |

**Another gap in the same rule.** If only the former leader lacked a link when the holders were replaced, it did not report its records, and the others declared them absent until the link returned. It now reports them whenever it or a connected peer reaches all replicas. It still confirms them only once it reaches all itself.
Making every replica wait for all links would have let one broken link delay every `log_compacted`.

**Cost.** Each gap is one more synced file before the install, and two more ranges in each heartbeat while the feed keeps it. So the replay ends after 32 gaps.

**What remains.** The damaged event's records are impossible, and so in general are those of the table, though its rules are conservative. The end after 32 gaps is a choice: lifting it needs a coverage whose size does not grow with its gaps.

**Tests.** `DamagedEventReplayTest.onlyTheDamagedEventsRecordsAreLost` lost 38 records before, and loses 4. `FormerLeaderFeedTest.leaderKeepsTheRecordsAfterTheSaleOfADamagedEvent` and `unconfirmedCopyIsNeverAbsentWhileOnlyTheLeaderLacksALink` failed before too.
`PartialInventoryReplayTest` and `ReplayGapsTest` compare random commands with an intact twin. `intactEventsRecordsSurviveAfterFortyGaps` is expected to fail.
