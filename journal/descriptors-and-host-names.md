# Descriptors and host names

## Descriptors
Clients got at least half of the descriptor limit, so below about 4,000 they could take descriptors that the peers and the log
needed. At the cap every connection was closed, a liveness probe's too, which would make a supervisor restart a healthy replica.
A snapshot's reader could also hold 513 files open, against 384 descriptors reserved for all files; it now holds 16.

| Option for health checks | Verdict |
|---|---|
| A port of their own | Rejected. It changes every deployment's probes |
| Close an idle client's connection for each new one | Rejected. Clients would evict each other in turn |
| Accept up to 64 further connections for 3 s each, oldest closed first, and answer only health checks and metrics there | Chosen. A refused client also learns the cause |

## Host names
With one replica of three stopped and another moved to a new address, writes resumed after 27.7 s. With the JVM's cache limited to
1 s, they resume after 1.0 s.

| Option | Verdict |
|---|---|
| `-Dsun.net.inetaddr.ttl` in the launcher | Rejected. The JDK's `java.security` sets the time for failed lookups, and takes precedence |
| Netty's DNS resolver | Rejected. It bypasses the system's name service configuration |
| Set the two security properties in `main` and in `NodeBuilder` | Chosen. It comes too late for an embedding program that has already resolved a name, which the manual says |
