# The time to restart all replicas

## Problem
After a power loss on nine 4-core machines at 40,000 operations a second, writes took up to 11.1 s to
resume (`independent-check.md`). Thread dumps showed replicas applying the log after their snapshot:
up to 96 MiB, over a million entries, on a cold JVM. They began only when a leader announced a commit
index, after vouching and an election.

## Options
| Option | Decision |
|---|---|
| Save the commit index with the metadata, once a second, and apply up to it at the start | Done. It overlaps the replay with the election, and costs no further fsync. It is ignored after damage, when the log may end in other entries |
| Lower the least snapshot interval from 64 to 16 MiB | Done. The interval is still at least the snapshot's size, so snapshots at most double the bytes written |
| An interval below the snapshot's size | Rejected. A follower's link could then carry the log and yet never finish a snapshot before the next |

Both went in together, so their separate gains are unknown. `independent-check.md` has the result.
The replay then still grew with the state, as the interval did. `incremental-snapshots.md`
ended that.
