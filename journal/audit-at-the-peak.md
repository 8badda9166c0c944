# Audit at the peak load

## Question

The changes since 0.1.0 were checked against clients' records only up to 30,000 requests a second, and without a fault aimed at a whole region.
Do the promises also hold from 40,000 to over 200,000 operations a second, on small heaps, when an outage meets an overload, a region is lost and returns, or all replicas restart?
Does each of 30,000 TLS clients have a write answered within 10 s of the selling region's loss?

These loads need one machine of 32 cores.
