# A model-made review from the user's side

A model that had not seen the sources used sunlog from the README and its linked pages. It ran the
demo, wrote a box office in Python on HTTP and another on the Java client in a separate Maven
project, and made about 150 requests and commands, most with deliberate mistakes. Apart from the
demo, it used 3 local replicas on a busy machine.

## What worked

- The demo took 71 s, and its 102,193 operations were linearizable.
- The Python box office made 376 writes, a third of them with a first timeout of 2 ms, through a
  killed leader, 16 s without a quorum and a wiped replica. Its cache from the change feed equalled
  the seat map afterwards.
- The Java client's purchase timed out with two replicas paused. The resend gave one order.
- Most mistakes got a message with the field and the value.

## Fixed

Each row has a test that failed before the change.

| Finding | Cause | Change |
|---|---|---|
| `--dir` of a stopped cluster wrote to another cluster on the same ports | `cluster.json` outlives its processes | The command fails at once, where it otherwise waited 15 s |
| `--buyer Zoë` stored a corrupted name under `LC_ALL=C` | Java decodes arguments in the locale's encoding | The launcher replaces an ASCII locale; an undecodable argument is a usage error |
| `?buyer=Zoë` and `?buyer=Zo%EB` were `ok` and listed nothing. That lookup is what follows `session_expired` | Unescaped bytes were read as Latin-1, and malformed escapes replaced | URLs are strict UTF-8 |
| Ctrl-C during a write left no way to repeat it safely | Only a final result printed the client id | The id is taken first, and printed on Ctrl-C |
| Ctrl-C during `cluster up` silently left the processes running | No shutdown hook | It stops them |
| `cluster up` replaced an unrelated `cluster.json` | No check | It refuses the directory |
| A backup could not be restored into a local cluster | `restore` needs a configuration, which `cluster up` writes only as it starts | `cluster up --restore` |
| No log line said that the cluster had no leader for 16 s | A follower has no such protocol event | Changes of readiness and of the leader are logged |
| That outage gave only "no result within 4000 ms" | The client ignored its probes' reasons | The timeout names the reason |
| The HTTP port as a gRPC endpoint was blamed on TLS | One hint for all failures | The hint also names the expected port |
| `"buyer": 42` gave `must be a Unicode string, but is "42"` | All values were quoted | The message names the JSON type |
| `resume` of a killed replica printed only success | A signal to an exited process is ignored | A warning names `restart` |
| `stauts` and `--dri` got no suggestion | | The nearest name is suggested |
| `status` showed the strategy `lease` while reads answered `leader` | With 3 replicas both rules need 2 confirmations, and the leader rule is tested first | The status and the cost model name `lease` only where it saves one. That also corrects the predicted read with 2 replicas |
| After a restore, the 16-digit commit index wrapped on the dashboard | A fixed font size | It shrinks to its tile |
| `restore` accepted a malformed inventory with a valid digest, and the first start failed | It only copied the state | It parses the state first |

On a busy machine the demo ended with "VOID as a latency measurement". It now says that the machine was busy; `bench` is unchanged.

The docs lacked the letters of `states`, a sample feed entry, how to cache a seat map, the origin of
log time, the effect of a large step in `sequence`, and the Java client's artifact and packages.

## Not fixed

| Finding | Why |
|---|---|
| Releases, refunds and expiries name no seats in the feed, so a cache that starts late must read the seat map again for each older id | The feed stores results, so this changes a stored format and the size of sessions. The API page gives the procedure |
| A feed index beyond the log waits silently, and so does the Java feed without a reachable replica | Both can be legitimate waits. Documented |
| A hold that is read back has no usable remaining time | No read depends on time. Documented |
| An unreachable region's predicted read shows as 2,000 ms on the dashboard | Cosmetic |
| `refundOrder` and `releaseHold` take three strings, and swapping two gives only a rejection such as `order_not_found` | It would change the public interface |
