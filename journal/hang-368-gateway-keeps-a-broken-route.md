# HANG-368: a gateway keeps a broken route, and finds none of two hops

**Open.** No fix has been attempted. **Found by** an independent tester (a model), on nine processes.

**Symptoms.** In a quiet cluster, a follower's link to the leader drops large packets in that direction only. A transaction of 40 orders through it got no answer in 40 s, while it was ready and `healthy`. With other writes it lags, proxies, and answers in 3 s.
A replica whose only peer is itself cut from the leader answered no order in 20 s.

**Causes.** `Router` starts to proxy only on lag or lost heartbeats, which are small, and `recordTimeout` ignores the direct route. A proxy must reach the leader itself, and never passes a batch on.

**Suggested fix.** Proxy for a while after a write has timed out on the direct route while peers report that they serve. Allow a second hop.

**Tests.** Two tests of `BrokenRouteTest` are expected to fail.
