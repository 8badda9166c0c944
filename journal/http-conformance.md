# HTTP/1.1: a write runs alone on its connection

**Problem.** A GET that was pipelined after a successful purchase returned the seat as free in 30 of 30 tries. That was documented and linearizable, as the requests overlap, but RFC 9112 (9.3.2) lets only safe methods run in parallel, and users expect that.

| Option | Result |
|---|---|
| Only delay reads behind writes | Two pipelined writes could still take effect in either order, through different routes |
| One request at a time | Pipelined reads would each take a round |
| **Consecutive reads run together, and any other request alone** | Chosen. Pipelined writes now take a commit each. The Java client and the load generator do not pipeline HTTP, and callers that need many writes in flight have the gRPC stream or more connections |

The same review found five other mismatches. Each has a test in `AdapterTest`.

| Rule | Now |
|---|---|
| `Expect: 100-continue` behind a pending request | Answered after the earlier responses |
| Absolute-form targets | Accepted. Their authority replaces `Host`, so the guard against DNS rebinding checks it |
| A missing, repeated or malformed `Host` | 400, except that HTTP/1.0 may omit it. Three tests and two scripts had omitted it |
| `Date` | Encoded once a second, so a response costs one clock reading and 37 bytes more |
| A wrong method | 405 with `Allow`. The reason stays `not_found`, which released programs may compare |

HAProxy's default health check is `OPTIONS` over HTTP/1.0, so the paths outside the API answer that like GET.
