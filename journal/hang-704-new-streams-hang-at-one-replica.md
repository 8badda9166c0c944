# HANG-704: a gateway's seat streams never left a replica whose new connections hang

Found by an independent tester of the clients (a model), on real processes.

**Symptom.** The nearest replica keeps its open connections, and leaves new ones unanswered, as with a full accept queue. Six successive watchers at a gateway each got 504 after 5 s, although two other replicas were healthy. A new watcher also ended an older one's stream.

**Cause.** `SeatStream` left a silent replica after 6 s, but the gateway ends a topic after 5 s. The next topic's stream knew nothing of that, and took the same replica. A new watcher on a quiet event makes the stream reconnect, so the older watcher shared that end.

**Fix.** A stream's first attempt waits only 2 s for its first bytes, if another replica is reachable. Later attempts keep the 6 s, so slow replicas cost at most one more attempt.

I thought that enough. Another independent tester (a model) then made both replicas of the nearest region hang, as one full NAT table would: 2 s and 6 s still exceed the topic's 5 s.
So the second attempt also waits only 2 s, and for 10 s the client's new streams try such replicas last (`SilentEndpoints`). After an outage of the whole cluster, a stream can therefore start at a more distant replica.
In a rerun with two such replicas, the topic that discovered them still timed out, and ended its watchers' streams once. The five later watchers were served.

That stream reached the third replica only after 4.5 to 4.75 s: after each wait of 2 s, it waited for its next check, 250 ms later. It now starts the next attempt at once, and the two waits are 1.5 s, which takes 3 to 3.25 s.
Without the shorter waits, under 1 s would be left, and a connection with TLS across the world needs about that. The cost is that a replica which takes 1.5 to 2 s for its first bytes is now passed too. The tester's run through a gateway was not repeated.

**Tests.** `SeatStreamFailoverTest.leavesASilentReplicaBeforeAGatewaysTimeout`, `leavesTwoSilentReplicasBeforeAGatewaysTimeout` and `nextStreamAvoidsAReplicaThatLeftOneUnanswered`.
