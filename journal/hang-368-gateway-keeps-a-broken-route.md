# HANG-368: a gateway keeps a broken route, and finds none of two hops

**Fixed.** **Found by** an independent tester (a model), on nine processes.

**Symptoms.** In a quiet cluster, a follower's link to the leader drops large packets in that direction only. A transaction of 40 orders through it got no answer in 40 s, while it was ready and `healthy`. With other writes it lags, proxies, and answers in 3 s.
A replica whose only peer is itself cut from the leader answered no order in 20 s.

**Causes.** `Router` started to proxy only on lag or lost heartbeats, which are small, and `recordTimeout` ignored the direct route. A proxy had to reach the leader itself, and never passed a batch on.

## The lossy link

`ProposalLossDetector` counts a proposal as lost if it is due for a resend after 2.5 s on one direct route, no grant delays it, and the leader's heartbeat shows a log that both have applied. The replica then proxies for 60 s. It stays ready, but its heartbeats stop offering service, so two such neighbours do not choose each other.

| Option | Verdict, by reasoning unless it says otherwise |
|---|---|
| Proxy after any timeout on the direct route | In an overload all gateways would proxy, and duplicate their entries. A leader with a queue is never idle. A busy cluster needs no rule, as the stalled acknowledgements make the replica lag |
| Take a leader whose log is all committed, and applied here, for idle | The first version. A follower that loads events faster than the leader then blamed its link for the leader's queue, as `ColdWritesTest.writesThatWaitForTheLeadersLoadsDoNotCountAsLostOnTheLink` showed. The heartbeat has no applied index, but the last index of the feed is a lower bound |
| Count the replica as not serving, as for a slow link | If the leader's own downlink is at fault, all followers but one would leave the load balancer, although reads and small writes work |
| Relay only the resent proposal | Each large write would still stall the connection, and the reads behind it |
| Count the losses of every proxied batch | Built. Nine cases of `ProxyFallbackTest` failed, as the write that should time out succeeded, so they no longer tested that a gateway leaves its proxy. They count only if the gateway reaches no other proxy |

**Cost.** Only a large write can test the link, so one is delayed by about 3 s each minute. After a repair the detour lasts for up to a minute.

## Several hops

A replica that proxies sends a `ProxyOffer` with its path to each peer that reaches no replica of that path, and passes on the requests of exactly those peers. A path that contains the receiver is ignored.
Passing on every proxied batch was rejected: just after a leader's failure, three replicas with old heartbeats can each take the next for serving, and each lap copies the batch. Choosing a neighbour without an offer would turn `no_leader` into `timeout`.

**Cost.** One new message of protocol 5, only in a partial partition. Such a replica is not ready, and its log does not advance.

**Tests.** `BrokenRouteTest`.

On nine processes, the transaction took 3.4 to 4.1 s in three runs, and the order over two hops 0.3 s.
