# OTHER-402: a write that was answered `session_expired` ran later

**Found by** an independent tester of the core (a model), on real processes.

**Symptom.** A cluster is created again under the same `cluster_id`. A client's old id, issued at index 104, gets `session_expired`, "it will never run again". Once the new log has passed that index, the same request sells the seat.

**Cause.** The gateway answered so for any id beyond the log, and nothing records that answer. It is permanent only for an id of another random index range, which this log never reaches.

| Option | Result |
|---|---|
| Log the write, and keep a sealed session | Its eviction would expire every id up to that index, so one such request could stop all clients |
| A tag of the log in the id's random bits | Released ids cannot be told from tagged ones, and a million ids of one index would collide in 48 bits |
| The log's identity in the checksum | The full fix. But the feed computes an id's text from the entry, also from a backup or an archive, so each of those formats would need to say which form its log uses. Not built |
| **`invalid_client_id` for an id beyond the log and below the first random range** | Chosen. `invalid` describes one attempt, and both clients take a new id. No format changes |

That left an id accepted once the new log had reached its index.

## A failed attempt: the log's tag
b5610c28 and d38fe0fe built this, and were reverted.
The options above looked only at the random bits and the checksum. But a log that was never restored needs only 38 of the issue index's 64 bits. Under protocol 5, an id has a mark and 24 bits of the log's first epoch above those (`LogTag`).
The entries store the tagged index, so the feed, backups and the archive print the same text with no change. Released ids lack the mark, and stay valid. All 64 random bits remain.

A gateway treats another log's id as one beyond its log: it holds the write, and refuses it after a barrier. So a replica that does not know its epoch yet neither accepts nor refuses an id wrongly.
After a restore or a recovery the tag is ignored, as every earlier id can then only fetch a kept result. The session table removes the tag only under protocol 5, so old entries keep their results.
At first a log from before epochs refused every tagged id. That failed the tests that erase the epoch of a running cluster and keep its clients. Such a log now checks no tag, as before; a cluster that is created again always has one.

| Option | Why not |
|---|---|
| `log_id` in the checksum | A cluster that is created again from the same configuration has the same one |
| Start every log at a random index, as a restore does | Indexes are documented to start at 1 |

**Cost.** Up to 8 bytes more in each batch entry. Two logs have the same tag once in 16 million.

**Why it was reverted.** It made a wrong answer. In the campaign's seed 1251 at a408132e, a write that is in the log was answered `invalid_client_id`, with no disk fault.
The id had index 2, so only its tag can have been refused. The first leader was paused as it won term 1, and another won term 3. Probably two replicas then had different first epochs for a moment; that was not traced.
So the first epoch is no identity that every replica agrees on from the first id. A tag would have to come from a committed entry. The old bug needs a reused `cluster_id`, and is the smaller one.

**Tests.** `GatewayBatchTest.clientIdBeyondTheLogDelaysNoOtherWrite`, which required the untrue answer before, and `FormerClientIdTest` on real processes, whose second test is expected to fail.
