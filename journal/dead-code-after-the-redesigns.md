# Dead and repeated code after the redesigns

**Problem.** `core` and `node` were to end about 3,000 lines smaller than at 30b2e9ac (51,683 lines). The redesigns had
removed 1,623. The guess was that they had left about 1,400 lines of unused or repeated code. **That guess was wrong:
this search found 277.** The rest cannot go without removing a mechanism, and so changing behaviour.

The redesigns ended 1,818 lines smaller (49,865). The features that followed raised the two modules to 58,286 lines.

## Search

| Method | Result |
|---|---|
| Class files of all modules: methods, fields, record components and enum constants without a use in production | About 70, most of them callbacks, the embedding API, keys of maps or the builder of `Limits`. No message or event was unused |
| The same, for unread parameters and for results that every caller discards | No parameter outside default methods; five results |
| Constants that one source line names | None |
| The words protocol 2, protocol 3, ticket, cluster time, formation and generation | Only decoders of stored data, and their comments |
| Runs of five or more equal lines | 12 pairs, mostly lists of fields and parameters |
| Reading most of both modules | The first two rows below |

## Deletions

| Change | Lines of `core` and `node` |
|---|---|
| `RecordFile` for the three files that are overwritten in place; one method each to publish and to read a header file; seven members without a caller in production | -110 |
| `PeerTable` counts and collects peers for about 25 callers, and `ReplicaSets` filters a set | -33 |
| Constructors and methods that only tests called; `ProtocolLoop` and `FeedAccess` take their one collaborator in place of six functions | -127 |
| Results that no caller used, and two fields that the second row left unused | -7 |

Of the 127, the 25 of `Heartbeat.withEpoch` are now in a test helper. Shared code gained less than its repetition
suggested: the helpers for the storage files and the peer table take back much of what their callers lose.

The simulator's trace digest was the same before and after: 6 seeds for the first row, and 40 for the others. The simulator
does not run `ProtocolLoop` or `FeedAccess`; the tests of `node` do.

## Examined and kept

| Code | Reason |
|---|---|
| `ResultEncoder`, `AnswerEncoder` (221 lines of `server`) | [client-loops.md](client-loops.md) finds no gain in whole runs, but one run each cannot show less than 15%. In isolation a response fell from 0.85 to 1.05 µs and 1.3 kB to 0.34 to 0.36 µs and 0.3 kB ([apply.md](apply.md)). Deleting them needs a comparison on idle cores |
| `LegacyPayloadDecoder` in `core.log` | `PayloadCodec` calls it and it returns a `Payload`, so `core.legacy` would form a cycle with `core.log` |
| `RetainedIndexFile` and the old formats' branches in `node.storage` | They use package-private types, and the package calls them: the same cycle |
| `ByteInput`, `ByteOutput` beside `WireReader`, `WireWriter` | Only the loop over a number's bytes is alike. One pair works on arrays in the apply path, the other on Netty's buffers, which `core` does not use. They also differ in their errors, and in accepting a tenth byte above 1 |
| `EpochFile`, `StateMachineFile`, `AbsentIndexFile` as separate classes | What remains differs: the fields, and which errors count as an absent file |
| The chunked transfers of snapshots, the log, the feed and results | Their windows, timeouts and reactions to a chunk out of order differ, so one implementation would change the timing |
| The online and the offline backup | They already share `BackupWriter` and `BackupFile`, and differ in their sources |
| `Request.MoveLeader`, `ChangePolicy`, `AnnounceSale`, `CancelAnnouncements` (about 70 lines) | The server no longer sends them. The simulator's operator and about 60 test methods do, so the code would only move |
| `Limits.Builder` (about 75 lines) | The simulator varies the limits with it; it too would only move |
| `GatewayLoad.regionalReadCount` | Nothing reads it, but removing it changes the heartbeat's encoding |
| Copy methods such as `ReplicaStatus.createStoppedStatus` and `Append.withRelayRecipients` | Production calls them, and a record has no shorter copy |
| Classes whose constructors only assign fields | As records they would be shorter, and would publish their collaborators |
| The marker of a restore, slices of feed records, `UNKNOWN_DIGEST` | They serve data that earlier releases stored, and not their programs |
