# HANG-80: a gateway keeps a proxy that reports the timeouts itself

A developer (a model) found it in a complete run of the reproductions. It is a remainder of [HANG-33](hang-33-proxy-with-slow-uplink.md).

## Symptom

`proxy_with_slow_uplink.py` had a write gap of 15.8 s at the gateway that was cut from the leader. In the simulator, with one write at a time and no stalls, one seed of four had no write for 30 s.

## Cause

- Only a timeout that the gateway detected counted against the proxy. A batch of writes has the same deadline at both, so a near proxy whose periodic scan comes first answers `unknown` before that.
  HANG-33's test sent overlapping writes, on one seed.
- A timeout counted only after 5 s with that proxy. A write that had waited for the choice of the proxy timed out sooner, so a second one had to time out too.

The first guess was that stalls on busy cores restarted the 5 s. The simulator's longest gap had no stall.

## Fix

A proxy's `timeout` or `no_leader` counts like the gateway's own. The first proxy can be left after 2.5 s, and later ones still after 5 s.

## Cost

During an overload, a gateway can make its first change of proxy 2.5 s sooner.

## Tests

`ProxyFallbackTest.gatewayLeavesAProxyThatReportsTimeouts` (5 of 6 seeds) and `timeoutOfAWriteFromBeforeTheChoiceOfTheProxyCounts` failed before the fix.
The planted bug is `proxy-timeout-is-ignored`.
The script then passed with a gap of 5.6 s. A run before it failed in its set-up, since the restarted proxy counted as slow on busy cores.
