# TLS, tokens and their cost

## Problem
All three ports were open to anyone. The target: secure by default, rotation without a restart, and a
p99 within 2 ms of plaintext on the main job.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| What a peer's certificate proves | A URI name with the cluster and replica id | The host name: an address could then not change, and the relay and NAT hide it. The subject name: its comparison ignores case |
| When a replica first sends | After it has verified the peer's name | Sending at once and checking the reply, as without TLS: `SslHandler` would flush entries to any holder of a certificate from the same authority |
| Provider | BoringSSL through Netty; the JDK's where it does not load | Not compared under load. The JDK's passed the functional checks, with the exception below |
| Tokens | Random, stored as digests | Signed tokens: revoking one needs a list at each replica anyway |
| Reloading | Polling, once two polls agree | A file notification: it fires in the middle of a copy, and misses a replaced symbolic link |
| Rotation commands | `init` again, from one declarative file | Flags for the data directory and tokens: one forgotten flag would start replicas on empty directories |
| A revoked token's stream | Closed with `UNAVAILABLE` | `UNAUTHENTICATED`: a client that already has its next token would fail its requests |

## Cost
Nine local replicas, the Tokyo sale of `follow-the-sun.yaml` for 35 s, `--set leader=tokyo`, with and
without `--secure`; one pair at each rate. Builds kept the machine's other 12 cores busy throughout.

| Operations a second | Mode | Sale's writes, settled p50 / p99 (ms) | Server CPU (s per million) | Generator's p99 lateness (ms) |
|---|---|---|---|---|
| 10,000 | Plaintext | 37.2 / 45.1 | 752 | 1.1 |
| 10,000 | TLS | 36.6 / 42.6 | 812 | 0.7 |
| 40,000 | Plaintext | 50.9 / 103.9 | 237 | 6.5: void |
| 40,000 | TLS | 43.0 / 63.2 | 254 | 4.5: void |

TLS costs 7 to 8% more CPU in both pairs. It cannot make anything faster, so the latency differences
are noise, and that noise exceeds 2 ms: the target is not contradicted, and not yet shown at the full
rate. It needs a quiet machine. A later pair on `one-sale.yaml` was void too, with a generator lateness of 11 and
14 ms; it took 219 CPU seconds per million in plaintext and 223 with TLS.

## What failed
- A change feed whose token was revoked returned empty pages for ever: it waited for a reachable
  replica, and a replica that refuses a probe counts as unreachable. A refusal is now reported.
- The HTTP client opened a connection for each waiting request. With replicas on the JDK's provider and
  starved cores, 593 of 612 requests timed out; with BoringSSL none did. The likely cause is the queue
  of handshakes, so the pool now at most doubles in the time of one handshake. One rerun on the JDK's
  provider then had no timeout; the machine's load differed, so that does not prove the cause.
- The hint for a client without credentials first matched gRPC's text for a closed connection. A replica
  sometimes resets the connection instead, so the hint now depends on never having had a response.
- `init` refused a certificate that would outlive its authority, which also blocked the first step of
  replacing that authority. The certificate's lifetime is now shortened.
