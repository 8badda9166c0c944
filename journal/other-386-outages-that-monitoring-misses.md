# OTHER-386: outages that monitoring misses

**Found by** two independent testers (models), with a real Prometheus and in a browser.

## Fixed: no critical alert when all replicas are down

With two of three replicas down three critical alerts fired, and with all three only a warning. Each critical rule aggregates the replicas' own series, which a failed scrape makes stale.
`SunlogAllReplicasDown` uses `up`. It groups by a target label `cluster_id`, and not by all labels but `instance`: with a label for the region, one lost region would then read as the whole cluster. `alerts_test.yml` has that case.

## Open: the diagnosis

No fix has been attempted.

| Symptom | Cause | Suggested fix |
|---|---|---|
| A replica whose large writes time out ([HANG-368](hang-368-gateway-keeps-a-broken-route.md)) is `healthy`. The diagnosis also missed HANG-361 and HANG-364 before their fixes | It judges links by heartbeats, and not by the outcomes of requests | Report timeouts on the direct route in the status |
| With three of five replicas down, the survivors say `cut_off`, and nothing about writes | The other three could be committing behind a partition | Say that writes through this replica have stopped, and that all have if those three are down |

`BrokenRouteTest.gatewayWhoseWritesTimeOutIsNotDiagnosedAsHealthy` is expected to fail. The second row has no test.
