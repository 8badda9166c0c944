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
| The same, but commits or an election need its catch-up | Discards them. **This case stays open** |

## Options

| Option | Result |
|---|---|
| `DigestRequest` for the last index, as the review suggested | It compares one command. Two orders of a batch could be swapped before an equal last one, so a page of records is compared instead, with the existing transfer |
| Each receiver of a snapshot first fetches the skipped records that have few copies | That is all that it has missed, before it can vote or count. It makes HANG-21 worse |
| Digests of each term's end in the metadata | The leader's durable log can end anywhere before that |
| Trust the position whenever no reachable peer has the record | With one reverted machine and two crashed ones, the feed would publish writes that never happened |
| Wait even when writes need this replica | Writes would stop with seven replicas connected |
| Execute the entries into a detached feed segment, and attach that only if the holders never return | It would end the open case. But the state machine then holds uncommitted effects until the install completes, which can fail, so it needs a second instance. Not built |

**Cost.** Such an install starts one round trip later. While the other two holders are down, the former leader is not ready.

**What remains.** With nine replicas it takes `w` = 7 or an election that needs this replica's log, at the moment when both other holders are down and no other replica has fetched the record, and then the loss of both of their disks.

**Tests.** `FormerLeaderFeedTest` scripts each row on nine replicas, and replaces the single seed. `leaderKeepsItsCopyAlthoughWritesNeedIt` is expected to fail. `ForkedLogInstallTest` covers the difference.
`SimulatedCluster.acceptFeedLoss` no longer excuses a record that a stopped replica stores, or that a replica can compute from its durable log.
