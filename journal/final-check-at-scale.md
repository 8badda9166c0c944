# The final check at scale

## Questions

1. Do 50,000 new seeds of the repaired campaign, and 10,000 of `rollbacks`, break no safety invariant after the last changes of the elections? Which exceed the 10 s?
2. Do the promises hold in a record of 40,000 operations a second or more, on small heaps, before and after the last fixes?
3. Does the goodput return after a restart of all at 450,000 operations a second (HANG-706), and under an overload (HANG-378)?
4. Do 30,000 TLS clients of gRPC and of gateways have a write answered within 10 s of a region's loss?
5. Is there no election in 30 minutes beside busy loops?

The first takes over ten core-hours, and the others need 20 cores or more at once, so they share one machine of 32 cores. The campaign pauses during the load tests.
