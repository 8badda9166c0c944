# HANG-33: a gateway kept a proxy at which every write timed out

## Found by
An independent tester of histories (a model).

## Symptom
A gateway that was cut from the leader took no write for 16 to 20 s, because its proxy had a slow uplink.

## Cause
A proxy was kept while its heartbeats said that it served.

## Fix
After a request has timed out at a proxy that was in use for 5 s, the gateway prefers any other. It does not react sooner, since each change of route makes duplicate entries during an overload.

## Cost
The requests of about 5 s have an unknown outcome first.

## Test
`ProxyFallbackTest.gatewayLeavesAProxyWhoseUplinkIsTooSlow`.

## Rerun
The script passes, with a gap of 5.6 s. An earlier run, which shared its cores with other tests, failed in its set-up.
