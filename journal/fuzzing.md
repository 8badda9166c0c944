# Fuzzing the parsers

**Problem.** Checksums stop random damage before it reaches a parser, so the damage tests never ran the code behind them on bad bytes.

**Choice.** Jazzer 0.30.0 on Java 25, with targets that take a byte array and repair the checksums. They use no Jazzer type, so the normal build compiles them and runs their seeds without the dependency.

| Target | Findings in the first 8 s | Inputs in 60 s after the fixes | Edges covered | Findings then |
|---|---|---|---|---|
| connection | 0 | 4,561,723 | 444 | 0 |
| message | 0 | 15,145,685 | 673 | 0 |
| inventory | 0 | 242,445 | 1,172 | 0 |
| log, with metadata | 16 | 79,953 | 1,409 | 0 |
| feed | 12 | 288,595 | 1,204 | 0 |
| snapshot | 8 | 528,958 | 1,465 | 0 |
| identity | 0 | 106,401 | 1,220 | 0 |

A finding is a distinct stack trace. All 36 needed valid checksums around malformed content, which takes a bug in a writer or a checksum collision. They had seven causes:

| Cause | Fix |
|---|---|
| A file header shorter than its fields | It counts as corrupt |
| A negative first index in a feed header | It is compared with the file's name before use |
| A malformed feed record, which could allocate 2 GiB | The segment is dropped like a corrupt one |
| A huge preallocated size in a log header, which the repair allocated | Segments have at most 64 MiB; a larger size is damage |
| A malformed record in a log frame | The start is refused with the file and the offset |
| Malformed snapshot content | The start is refused with the file |
| Truncated metadata | The error says so |

A malformed log frame or snapshot refuses the start instead of counting as damage. No crash produces one, so every replica may hold the same bytes, and a repair on all of them would delete the only copies.
The cost: snapshot errors are now caught at one boundary, so that target finds only hangs, large allocations and inconsistent recoveries.

**A wrong lead.** The message target first showed 2 findings. Both came from Jazzer's `UnsafeSanitizer`, which throws `NullPointerException` in Netty's static initializer. That sanitizer is off.

The file targets run a few thousand inputs a second, since each input recovers a directory twice. One minute is a shallow search for them.

## Incremental snapshots, leases and backups
The seeds gained a grant in the snapshot, the grant entries and the lease messages, and backups got a target. Each ran for 60 s on two busy cores.

| Target | Inputs | Edges covered | Findings |
|---|---|---|---|
| message | 6,177,167 | 864 | 0 |
| snapshot | 223,265 | 2,019 | 0 |
| snapshot-data | 206,179 | 1,984 | 0 |
| backup | 33,983 | 546 | 2 |

Both needed a valid digest. A header that ran past the file gave an exception without a message, and now names the file.
A sold seat beyond its event threw an unchecked exception from the inventory's restore, which storage hid by wrapping it; it is now an `IOException`.
