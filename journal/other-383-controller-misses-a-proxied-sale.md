# OTHER-383: the controller does not see a sale whose replicas proxy

**Fixed.** **Found by** an independent tester (a model), on nine processes.

**Symptom.** Only the links between the leader in Tokyo and Frankfurt are cut. After 90 s of a lone sale in Frankfurt the leader had not moved, a write took 260 to 390 ms instead of 45, and `controller explain` showed no demand there.
In the test bed's [seed 5051](independent-test-outages-and-controller.md), a sale with 77% of the clients never gets the leader, without any fault.

**Causes.** Demand travels only in a replica's own messages to the leader, and `GatewayMeter` sets a silent replica's rates to zero. In the seed, a catalog with 5 to 10% of the writes probably stays a sale once it has opened.

**Fix.** A follower answers the leader's heartbeat with a `RelayedReport` for each peer that it reaches and the leader does not. That has the peer's counters, so the controller needs no new input. It also carries the clock for [OTHER-384](other-384-old-clock-readings-delay-sales.md).
A proxy that reports what it executes would miss the refused requests, and split one gateway's counters at each change of proxy.

Two things had to follow:

- The first version returned to the last direct heartbeat once the relays stopped. The counters then fell, which `OverloadTracker` reads as an overload. The later report now always wins.
- The model charged 2,000 ms for a gateway without a link to the leader. Now that such demand is visible, 5% of it would have outweighed a sale. It charges the detour through the nearest peer, plus 100 ms.

**Cost.** One new message of protocol 5: in a partial partition, ten a second from each follower for each cut peer. The demand of a replica two hops from the leader stays unseen.

**Test.** `ProxiedDemandTest.leaderMovesToASaleWhoseReplicasProxy`. On nine processes, the leader moved to London and then to Frankfurt within 20 s.

## The catalog

A trace of seed 5051 confirmed the guess. A ramp opened one region's sale with 92% of the writes. Three seconds after its opening, a new sale had 84%, and the first region's catalog stayed open at 5 to 9% for 170 s, as the slowest sale.
An open sale now needs the opening share again while a new one has the majority. That happens once for each new sale, so it cannot flap. Closing every sale that has lost half of its peak was not tried, as it would undo the hysteresis that `SaleTest.saleBelowTheOpeningShareStaysOpenThroughAnElection` requires.

| Seeds | Leader moves | Over 10% above the best fixed plan | Late shifts | Worst ratio to that plan |
|---|---|---|---|---|
| 5001 to 5100, before and after | 247, 246 | 5, 4 | 6, 5 | 1.69, 1.42 |
| 9001 to 9100, not used for the fix | 247, 249 | 1, 1 | 7, 7 | 1.11, 1.11 |

Seed 5051 went from 58.6 to 32.6 ms, and seed 5096 from 80.8 to 84.2. Seed 5160, which was blamed on a catalog too, has none open: it has two real sales, and its cause was not traced.

**Test.** `TestBedTest.catalogOfAnEndedSaleDoesNotKeepTheLeaderFromTheNext`.
