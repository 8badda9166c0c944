# Drains, backups and restores

All load figures are from nine local replicas at 40,000 operations a second, on 20 cores of a machine
whose other cores were oversubscribed.

## Draining

**Problem.** SIGTERM only closed the server. A stopped leader cost an election, about 2 s without
writes, and a stopped holder blocked its events for the lease's 1 s.

**Choice.** A draining replica reports `electable=false` and `serving=false`. Every rule that assigns
a duty (handoff target, grant, proxy, safe restart) already reads those, so the wire format is
unchanged. A `draining` field would also let peers stop asking the replica in read rounds, where they now
notice its exit by a late round. It was not built, as the target was met without it.

| Run | Restarts took | Failed or unknown | Worst second's p99 in the restarts | Before the first SIGTERM |
|---|---|---|---|---|
| 1 | 60 s | 0 of 3,838,424 | 434 ms | 721 ms |
| 2, with the proxy change below | 66 s | 0 of 3,394,852 | 401 ms | 1,098 ms |
| 3, with the opening phase | 57 s | 0 of 3,194,690 | 438 ms | 295 ms |

All three are void as latency measurements: the generator's p99 lateness was 3.4, 4.0 and 2.6 ms. The
last column is the sale's opening, before the leader had moved to Tokyo. The workload now has a phase for it. While
tokyo-1, tokyo-2 or seoul-1 is down, commits need Virginia, so Europe's writes take about 395 ms: that is most of the figure.

**A mistake.** `cluster down` stopped the relay together with the replicas, so their drains waited
5 s for requests that could no longer finish. It now stops the relay last.

## Gaps at a gateway that catches up

The [independent check](independent-check.md) saw 5 to 8.4 s without a write at restarted gateways, although they proxied.

| Experiment | Slowest request |
|---|---|
| Local cluster, two replicas killed for 22 s, reads sent to them four times a second | 0.56 s: not reproduced, as the relay has no bandwidth limit. Both proxied to the leader |
| Simulator, 12 MB missed, 2 MB/s, proxy is the leader | 4.35 s |
| The same, proxy is the nearest follower | 0.22 s |

A leader's replies share a connection with up to 8 MiB of entries for that gateway, and its nearest
peers are the ones that choose it. The leader is now the last choice. That this caused the gaps on real
machines is an inference: they were not measured again. Replay on the protocol thread was the other suspect, and
was not tested apart.

## Where a restored log starts

Ids are log indexes, and the old cluster went on issuing them after the backup.

| Option | Why not |
|---|---|
| The backup's index plus a constant | Restoring one backup twice repeats the first restore's ids |
| A hash of the new cluster id | Not increasing, and the inventory needs increasing ids |
| A start index from the operator | One mistake repeats ids |
| **Microseconds since 1970** | Chosen. About 1.8 x 10^15, a fifth of 2^53. Ids grow to 16 digits |

Each machine would compute another start, so one replica is restored and the others fetch its
snapshot. That also rules out two different states at one position. The snapshot has term 0, which
lets the first election proceed without `sunlog recover`. It still counts as data, so a cluster that has already
formed fences such a directory.

| Check | Result |
|---|---|
| Backup under load at index 173,173, 1.3 MB | 2.3 s with the JVM's start; Tokyo's write p99 stayed at 156 to 158 ms (two replicas were down) |
| Restored, against a replay of the logged results | 7,880,000 seat states and 121,611 sold seats' order ids equal. Of 4,780 held seats, each had its hold id or had expired in the new log before the read |
| 48 MB into nine replicas | Backup 3.3 s, restore 2.8 s, all ready 18 s after the start |

The first comparison took 7 minutes against holds of 30 s, and so showed 9,373 differences. During a transfer of
more than 2 s the first leader steps down and is elected again; the transfers continue.

`sunlog recover` still continues the surviving log, and can repeat lost ids. A jump would need a
gap inside a log, which storage, replication and the feed all exclude.
