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

**What remains.** An id of a former log with the same `cluster_id` is accepted once the new log has reached its index. Its writes run at most once in the new log. A new `cluster_id` avoids it.

**Tests.** `GatewayBatchTest.clientIdBeyondTheLogDelaysNoOtherWrite`, which required the untrue answer before, and `FormerClientIdTest` on real processes, whose second test is expected to fail.
