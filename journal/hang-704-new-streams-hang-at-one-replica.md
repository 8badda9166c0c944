# HANG-704: a gateway's seat streams never left a replica whose new connections hang

Found by an independent tester of the clients (a model), on real processes.

**Symptom.** The nearest replica keeps its open connections, and leaves new ones unanswered, as with a full accept queue. Six successive watchers at a gateway each got 504 after 5 s, although two other replicas were healthy. A new watcher also ended an older one's stream.

**Cause.** `SeatStream` left a silent replica after 6 s, but the gateway ends a topic after 5 s. The next topic's stream knew nothing of that, and took the same replica. A new watcher on a quiet event makes the stream reconnect, so the older watcher shared that end.

**Fix.** A stream's first attempt waits only 2 s for its first bytes, if another replica is reachable. Later attempts keep the 6 s, so slow replicas cost at most one more attempt.

I thought that enough. Another independent tester (a model) then made both replicas of the nearest region hang, as one full NAT table would: 2 s and 6 s still exceed the topic's 5 s.
So the second attempt also waits only 2 s, and for 10 s the client's new streams try such replicas last (`SilentEndpoints`). After an outage of the whole cluster, a stream can therefore start at a more distant replica.
In a rerun with two such replicas, the topic that discovered them still timed out, and ended its watchers' streams once. The five later watchers were served.

**Tests.** `SeatStreamFailoverTest.leavesASilentReplicaBeforeAGatewaysTimeout` and `nextStreamAvoidsAReplicaThatLeftOneUnanswered`.
