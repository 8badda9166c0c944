# OTHER-386: outages that monitoring misses

**Found by** two independent testers (models), with a real Prometheus and in a browser.

## Fixed: no critical alert when all replicas are down

With two of three replicas down three critical alerts fired, and with all three only a warning. Each critical rule aggregates the replicas' own series, which a failed scrape makes stale.
`SunlogAllReplicasDown` uses `up`. It groups by a target label `cluster_id`, and not by all labels but `instance`: with a label for the region, one lost region would then read as the whole cluster. `alerts_test.yml` has that case.

## Fixed: the diagnosis

| Symptom | Cause | Fix |
|---|---|---|
| A replica whose large writes time out ([HANG-368](hang-368-gateway-keeps-a-broken-route.md)) is `healthy`. The diagnosis also missed HANG-361 and HANG-364 before their fixes | It judges links by heartbeats, and not by the outcomes of requests | The status has the verdict of `ProposalLossDetector`, which gives `no_leader_link` with or without a proxy |
| With three of five replicas down, the survivors say `cut_off`, and nothing about writes | The other three could be committing behind a partition | It says that writes through this replica have stopped, and that all have if those three are down. With a proxy it names that instead |

**Tests.** `BrokenRouteTest.gatewayWithoutAWorkingProxyIsNotDiagnosedAsHealthy`, and `gatewayThreeHopsFromTheLeaderServesAllRequestsUntilThereIsNoLeader` for the second row.
