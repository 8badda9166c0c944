# HANG-95: a gateway keeps a proxy that refuses all its requests

An independent tester of the clients (a model) found it. It is a remainder of [HANG-33](hang-33-proxy-with-slow-uplink.md) and [HANG-80](hang-80-proxy-timeout-is-not-recorded.md).

## Symptom

An idle gateway that was cut from the leader answered `overloaded` for 16 to 19 s. Its proxy had a slow uplink, and that proxy's own clients held all its credits. Six other peers could have served it.

## Cause

- Only a timeout counted against a proxy, and a proxy without credits refuses at once.
- `Router` remembered one failed proxy, so a timeout at the second returned the gateway to the first. The tester found this by reading, and the simulator confirmed it.

## Fix

Refusals over 2.5 s without any answer count as a timeout. A refusal does not count while an earlier batch is pending at that proxy, as that batch may be waiting for an overloaded leader.
A refused batch is not sent again, so the change of proxy makes no entry for it.

The failed proxies are a set. When the choice would return one of them, the set keeps only the newest, so that a peer that has recovered is tried again. It took one attempt.

## Cost

If every proxy fails, a gateway still changes its proxy at most once in 5 s, but it tries all peers instead of the nearest two. It can then keep a distant proxy until it serves by itself again.
A proxy that answers one request in every 2.5 s is kept, so HANG-64 remains.

## Tests

`ProxyFallbackTest.gatewayLeavesAProxyThatRefusesEveryBatch` and `gatewayDoesNotReturnToAFailedProxyWhileAnotherIsUntried`. Three more tests there bound the changes of proxy.
The planted bugs are `proxy-refusals-are-ignored`, `only-last-failed-proxy-is-avoided` and `refusal-ignores-pending-batch`.
`gateway_keeps_overloaded_proxy.py` passes, with a gap of 3.3 s.
