# Independent test of the gateway

An independent tester (a model) ran e28bb690 on three secured replicas with one gateway in each region, over HTTPS.

| Check | Result |
|---|---|
| 17 requests with each of four roles, a wrong token and none, at a replica and at a gateway | The status and reason were equal in all 102 |
| 12 buyers made 300 orders, and resent them at other gateways, while a gateway and then the leader were killed | 300 seats sold, each once |
| After each order, a read of the 40 sections at another gateway | None lacked an acknowledged order |

Not checked: gRPC, streams and the feed under faults, overload and the limits, token revocation, and any rate above a few hundred requests a second.
