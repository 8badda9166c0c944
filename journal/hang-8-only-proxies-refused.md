# HANG-8: gateways refused their only proxies

## Found by
Two independent testers, of consensus and of histories (models).

## Symptom
Four or five of 7 connected gateways answered `no_leader` for 20 s and more.

## Cause
A peer was no proxy if it counted as slow, or preferred a proxy itself. It still withheld its vote, so there was no election either.

## Fix
`Router` has an order of preference that ends with any electable voter in contact with the leader. There was no other attempt.

## Cost
None known.

## Test
`ProxyFallbackTest`.

## Rerun
All three scripts pass, with gaps of at most 1.9 s.
