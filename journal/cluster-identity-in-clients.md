# Which cluster a client uses

[WRONG-323](wrong-323-another-cluster-at-reused-address.md) showed that an address does not identify a cluster. The options were compared by reasoning.

## Where to compare

| Option | Decision |
|---|---|
| Only in the probes | Not enough. HTTP sockets and unary gRPC channels reconnect between two probes, and the TypeScript client does not probe a working endpoint |
| A header that the server refuses as a whole call | The probes share the `Execute` stream, so a refused client could never learn which cluster answered |
| A header, after which the server answers only the status | Chosen, together with the probes, which also recognize a server of 0.1.0. It is one check in `Caller`, which all transports pass |

The refusal is `unknown`, `wrong_cluster`. An `invalid` one would have ended calls and streams whenever the real replicas were briefly unreachable, as a refusal of credentials does.

## Which id to expect

A gateway has a configured id, and a library's user may set one. Existing programs set none, and they may keep running through a restore, which always changes the id.

- My first plan was to keep the first id for ever. That stops every running client at a restore.
- The second was to follow a cluster that names the client's as its origin. A replica knows its former id only after a restore from an archive, and a restore drill at one reused address has the same origin.
- Waiting for a majority of the endpoints before the first request would add intercontinental round trips to every command, and fails with one of two gateways down.

So the first status decides, and the id changes only to one that a majority of the endpoints report, if that cluster is `restored` or the first id never had a majority.
While as many endpoints have shown only other ids as have shown the client's, it uses none.

## Limits

- A client without a configured id that **starts** while an address is reused can send its first requests to the other cluster, until a second endpoint answers. With one endpoint, no rule can tell. This is [WRONG-450](wrong-450-new-client-trusts-first-endpoint.md), whose fix later added a bounded wait for a majority.
- Such a client follows a majority of its endpoints to any restored or recovered cluster.
- Two clusters with equal ids are not told apart. TLS separates them, as each deployment has its own authority.

## Cost

The header has about 25 bytes in each HTTP request, and is sent once on a stream. The TypeScript client asks for the status before its first request, and once at each endpoint.
A gateway needs the new `cluster_id` after a restore, as it already needed the new certificates.
