# Compressed feed segments, and an index by key

## Problem
Each replica stored 78 to 86 bytes for each write, 54 GB a day at the design rate. A read with `event` decoded every entry, at 3.7 µs each.
The targets: a third of the bytes, one small event among 100 million entries in 1 s, and a few tenths of a microsecond for each write, since all nine replicas pay it.

## The sample
Two segments of `one-sale.yaml` on nine replicas, with 30,000 clients, at 16,000 operations a second: three cores could not run 40,000. They have 4.8 writes in a record and 85.5 bytes a write.
At the full rate, batches are larger and a write has 78 bytes, so the ratio there should be about 0.33. That was not measured.
All times are thread CPU times on a shared virtual machine at a load average of 20 to 80 on 32 cores.

## Codec, level, block size and layout
Bytes a write, and nanoseconds a write in the codec alone. Zstandard is zstd-jni 1.5.7.

| Layout | Codec | 32 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|
| Records as stored | LZ4 | 46.3; 190 | 46.1; 171 | 45.6; 172 |
| | Zstandard -1 | 41.2; 223 | 40.3; 221 | 39.6; 231 |
| | 1 | 37.9; 258 | 37.0; 251 | 35.8; 286 |
| | 3 | 37.3; 349 | 36.0; 340 | 33.7; 352 |
| Columns | -1 | 35.8; 262 | 34.3; 230 | 32.0; 256 |
| | 1 | 30.1; 370 | 28.6; 329 | 26.6; 285 |
| | 3 | 29.8; 451 | 28.3; 422 | 26.1; 397 |
| Columns, and a dictionary for the segment | -1 | 29.4; 228 | 28.3; 205 | 26.9; 296 |
| | **1** | **23.4; 374** | 22.3; 275 | 21.2; 217 |
| | 3 | 23.2; 415 | 22.0; 336 | 21.0; 293 |
| The same, with each result XORed with its index | 1 | 22.2; 374 | 21.1; 282 | 20.1; 216 |

No codec reaches a third on the stored records. Columns alone do not either, because 8 bytes of a write are its client's random id and 2.3 its event's hash, and neither repeats within a block.
A dictionary for the whole segment turns both into 2-byte codes. It costs 1.3 bytes a write, and as much again for its second copy. With far more than 65,535 clients in a segment it gains nothing, and costs up to 1 MiB.
The XOR gains 1.2 bytes, but assumes where a state machine puts its ids, so it is not used. Of the rest, commands take 10.4 bytes and results 5.1.

The whole file, with both tables and the index (0.7 bytes), has 26.4 bytes a write: **0.31**. With 64 KiB blocks it had 25.0, but a small event took 1.2 s instead of 0.75 s.

## The cost: missed
A write costs **0.9 to 1.3 µs** in all, and 2.8 µs in a process's first segment. On nine replicas that is about 2 CPU seconds for each million operations of the main job, or 2% of its 107; the main job itself was not run.

| Part of the compressing thread's time | Share |
|---|---|
| Zstandard | 28% |
| Splitting into columns, and joining them again as a check | 16% |
| Extracting and indexing the keys | 15% |
| The kernel: reads, writes, page faults | 13% |
| The dictionary | 7% |
| Reading and verifying the records, the interpreter, the rest | 21% |

Zstandard alone uses the budget. The estimate for stored records at level 1, with the index, is 0.6 µs, at a ratio of 0.44.
Not built: keys as byte ranges taken during the split, which would save about a tenth. The check by joining stays, because an error in the split would destroy the same block on every replica.

## When to compress
| Option | Verdict |
|---|---|
| While appending | Rejected, by reasoning. A 20 ms batch is 12 KB, the dictionary would have to be durable with each fsync, and a start cuts the feed inside a block |
| After the segment is finished and a snapshot covers it, on a thread of its own | Chosen. The feed is written 1.3 times. A pause after each block keeps the replicas, which all finish a segment together, from each taking a core for 200 ms. Above about 30 MB a second, compression falls behind until the load drops |
| On the maintenance thread | Rejected. That also prepares the next log segment, for which the log thread would wait |
| Only when the feed nears its limit | Rejected. It would move the cost out of a benchmark without reducing it, and leave the index unbuilt |

A fetched segment is compressed before it is published. Otherwise a replaced disk would reach its size limit at a third of its peer's history, and expire the rest for good.

## One format below the old one
Recovery, salvage, detached files and transfers all work on offsets of records, and each has a row of fixed losses behind it. So a compressed file is read as the bytes that it replaces, and a corrupt block reads as zeros, as an unreadable sector already did.
None of those rules changed, except that a compressed file cannot be truncated, and takes the existing path for detached files instead. An older segment is migrated by the same rename as a new one.
The price: the feed's storage grew by 1,460 lines instead of shrinking, transfers still send uncompressed bytes, and a flipped bit costs a block of 400 writes instead of one record until a peer supplies it.

Identical files on all replicas, repaired by block, would remove salvage. They need segment bounds in the log, equal codec versions everywhere, and a rewrite of old feeds with their gaps. That was not built.

## The index
It is part of the segment's file, so it cannot be stale or belong to another file. It only skips records: without an intact bucket, the segment is searched whole.
Postings name groups of 32 indexes rather than blocks, so a hit examines about 32 commands instead of 400.

100,143,088 entries in 575 segments (2.6 GB), made by repeating the sample; one replica of three, on three shared cores:

| Read | Entries | Seconds |
|---|---|---|
| HTTP | 2,015 | 0.72 to 0.83; 2.1 as a process's first read; 1.8 with a cold page cache |
| gRPC | 2,015 | 0.75 to 0.83; 1.5 with a new client process |
| Through a gateway | 2,015 | 0.71 to 1.18 |
| HTTP | 0; 288; 8,334 | 0.12; 0.22; 2.3 |

Each of those entries is in another block, which is the worst case: 0.2 ms for each segment and 0.3 ms for each block.

## Wrong guesses
- The cost was estimated at 0.5 µs by adding the parts' expected times. Each Java part took about twice as long.
- Fifteen retention tests failed, because their records were zeros and no longer reached any limit. They now append random bytes.
