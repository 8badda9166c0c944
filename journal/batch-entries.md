# A batch of commands as one log entry

## Problem
Each write was its own proposal, intent, entry, log record and feed record. Every replica's protocol, log and feed
threads did work for each, and an entry had 57 bytes of header for a command of about 37.

## Decision
A gateway encodes a `CommandBatch` once, and it is one entry with one index for each command, because hold and order
ids are indexes. docs/protocol.md has the rules and docs/storage.md the layout.

| Question | Choice | Rejected |
|---|---|---|
| Released logs | Old entries stay valid, and `getBatch` presents each as a batch of one | Rewriting the log at the first start, which needs its own crash safety |
| Readers | `expandCommands` gives the released form for each index, so the API, backups and monitors are unchanged | Batches in the API |
| A resent batch | A window of 32,768 bits for each gateway | The highest appended number: after a loss, a later batch would hide the lost one, and client loops number out of order |
| Mixed grants | Any replica splits the batch, and the parts keep their positions | Returning it to its gateway, which costs a round trip |
| Intent numbers | They count commands, so each pending command has its own id | One number for each batch |
| Validation | A receiver walks the commands' lengths once, on the protocol thread, while the bytes are in its cache | Trusting the checksum: a malformed batch would stop every replica when applied |

A machine that is reverted with its memory keeps its boot id and reuses batch numbers. A gateway therefore compares
the bytes (`containsBatch`) before it answers from an entry.

## Each change
`one-sale.yaml` for 24 s on `paired.yaml` with the leader pinned, **one run each**, on 32 cores with a load average of 24 to 46.
Bytes are the TCP payload between replicas of different regions over 10 s, with heartbeats and read rounds.

| Build, at 40,000 operations a second | Bytes to one distant follower, for a write | All bytes for a write |
|---|---|---|
| One entry for each command (void: the machine was overloaded) | 96 | 722 |
| Batches, collected on the protocol thread, without an origin | 68 | 536 |
| Batches from the client loops, with an origin; also smaller heartbeats | 71 | 548 |
| An entry on the wire omits what it shares with its predecessor (void) | 59 | 456 |
| [Relays](regional-relay.md) | 63 | 311 |

Overload makes batches larger, so the fourth row overstates its gain. The last row's 63 bytes give about 495 without relays.

At 240,000 a second the first two rows had 674 and 458 bytes. The first collapsed with 1.9 million unknown outcomes
and the second had none, but the machine's other load differed too. **No run isolates a gain in CPU time.** The nine feed threads
used 11.8 and 9.5% of a core at 40,000, and 23 and 11% at 240,000.

The log thread still checksums each byte twice, for the record and for the frame. Reads for followers need the first and
recovery the second, and by calculation a pass over 14 MB/s takes 0.1% of a core. The log and the feed now reuse
their write buffers, which was not measured by itself.

## Bounds
200,000 writes a second of 62 bytes fit into 16 MiB/s. With the smaller entries, the window (8 MiB, 0.5 s) and the
backlog (16 MiB, 1 s) needed no change. These follow from calculation, not from a run at that rate:

| Bound | Before | Now |
|---|---|---|
| Applied entries in memory | 8 MiB | 16 MiB, 1 s |
| Log between snapshots | 16 to 48 MiB, by what the last one wrote | 16 to 24 MiB, and 16 more within 2 s of the last |
| The next log segment is complete | When the present one is half full | Also 1 s before it is needed |

## What failed
- A fixed snapshot interval of 32 MiB. It was in for a few commits, but a restart after an ordinary load would replay up to
  800,000 commands on a cold JVM, near the million that [missed 10 s](restart-time.md).
- A fixed minimum of 2 s between snapshots. With small limits it raised the disk use above `ResourceBoundTest`'s
  bound, so the time scales with the interval.
- Retention assumed that a segment is an eighth of the size limit. One batch can be more than a small limit, and
  deleting it emptied the feed. A segment now stays until its successors fill three quarters.
- Requiring the log's base to lie between entries. A divergent follower's last index can hold a compaction back, and
  can lie inside one of the leader's batches.

## Verification
Of 20,000 seeds none failed. 19,726 had entries of several commands, 9,310 such intents, 4,466 splits, and 12,503 a batch that was
partly a duplicate. None had a probe inside a batch, which needs three terms with divergent logs; `BatchEntryTest` scripts it.
