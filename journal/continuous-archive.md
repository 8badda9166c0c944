# The continuous archive

## Problem

A backup file restores one moment. In a trial, undoing 500 wrong refunds with the last backup also lost 300 valid sales that preceded the job.
A backup file also cannot be the base of a replay: it has no sessions, budgets or settings, and can end inside a batch. A resent write would execute twice.

## Decisions

Only the chosen options were built. The others were rejected by reading and arithmetic.

### The base is a whole snapshot, cut by content

| Option | Why not |
|---|---|
| Copy the snapshot's immutable files | They belong to one replica. After a change of source nothing is shared, and compaction rewrites unchanged bytes. A young cluster has no snapshot, and a state machine with one part shares nothing |
| Send everything, and deduplicate in the archiver | 20 GB cross the network for each base |
| **The replica cuts a capture by a rolling hash, and omits the chunks that the request lists** | Chosen. It still reads the whole state |

At 240 million seats the first base stored 1,895 MiB of 4.19 GB. After writes to 400 of 62,000 events the second sent 396 MB, and stored 180 MiB.
That is about 1 MB for each touched event, which has 68 kB on average. Probably a change more often hits a large chunk, and the catalog changes too.
Smaller chunks would help, but 20 GB already make 33,000 objects and a request of 1 MB.

### The restore executes the entries, in the target directory

The feed has every entry with its result, so the replay compares each one. A paged state is saved through the normal storage whenever its pager asks;
4.2 GB and writes to 5,000 events restored in 34 s with a heap of 1 GiB. 2.03 million entries took 9.1 s, including the JVM's start.

### Old clients keep their results, and run nothing new

A restored cluster has a new id, which is in each client id's checksum. The snapshot now names the former cluster, and its sessions are sealed.
Leaving them open was rejected: the undone history may have answered a later sequence, and the bad job's own retries would run again.

### Segments have numbers, and the creation of a number is the lock

A lease would delay the restart after a kill, and needs clocks. With conditional creation the second writer of a number fails. Three further rules were needed:

- A writer that was paused for long can find its next number pruned, and create it. So it reads the head first.
- A former writer's late deletion could remove a chunk that the new one has uploaded again. So a chunk's name has the uploading base's segment, and is never reused.
- A write with an unknown outcome is repeated with the same bytes, which hold a random writer id.

Without the head, a lost last segment would be a shorter history. Without idle segments, a time after the last write could not be told from one that the archive has not reached.

### The age comes from read barriers

A replica without a leader sends no records, like an idle one. So the stream has a checkpoint after a barrier, twice a second. Its time counts from the stream's start,
so queueing cannot make the archive look current. The highest age was 2.9 s, when the source was paused: 1.5 s of that is the silence timeout.

### The S3 client

The AWS SDK with the JDK's HTTP client: 30 jars, but 8.6 MB, and no second Netty or JSON library on the class path. MinIO's client was not tried.

## Wrong guesses

- The archive's complete time was the maximum of the replicas' clocks. One fast clock would have made `--to-time` accept times beyond the end, and bases follow each other for ever. It is now the latest checkpoint's, capped by the archiver's clock, and the interval is monotonic.
- `--to-time` stopped at the first later entry. On real processes, a time during an outage then stopped at the `recovery` entry, and omitted the 69 moved entries after it, which were older and may have been acknowledged. It now continues through them, unless the archive shows that a later leader had replaced them.
- SeaweedFS 4.18 once refused a repeated write with `The Content-Md5 you specified is not valid`. The SDK's checksum trailer was suspected, and is off for other servers than Amazon's. The first attempt had timed out for another reason: that server's conditional writes block until about 13 s after its start.

## Known costs

- The feed's records are sent one for each index, uncompressed. An election's padding is up to 655,360 of them, about 30 MB, or 1 s of the stream. A failover at 50,000 writes a second was not measured.
- A damaged chunk is found only by `--verify` or a restore, and later bases share it until then.
- One entry with a wall time far in the future ends every later `--to-time` before it. The restore prints the index and its time.
