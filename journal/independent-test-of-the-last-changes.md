# Independent test of the last changes before 0.1.0

A tester (a model) who wrote none of them read the changes to production code from 33dbfd3d to c388c187, and ran them on real processes.
All runs shared four or eight busy cores, so their latencies mean nothing. No run lost or duplicated a write, or gave a stale read.

## Found

**A slow unary gRPC upload never succeeded; fixed.** A request of 360 kB at 40 kB/s was refused as `overloaded` at each replica in turn, until the client's timeout of 40 s.
`UnaryCalls` refuses a call that has waited for 5 s behind others, and counted that time from the HEADERS frame. The client's probe waits behind the upload, so both become complete in one read, which looked like a backlog.
The wait now starts at the message's last frame. `ExpiredUnaryCallTest.callWhoseUploadOutlastsTheRequestTimeoutIsSubmitted` failed before that, as did the port of `upload_circulates_on_slow_link`.
Its replacement, `LargeMessageTest`, tests the client alone, which is why nothing showed the regression. The first guess, one of the client's timers, was wrong: a proxy's trace showed that each attempt ended exactly when its last byte arrived.

**Two deleted scripts fail as they were written.** The manual states both limits, so their ports assert the narrower promise. They are weaker than the scripts.

| Script | Today | Its port |
|---|---|---|
| `large_results_stop_other_writes` | 4,000 results of 1 MB after cheap commands made another replica's request time out after 15 s. The script was an expected failure too; [no design avoids it](admission.md#execution-cost) without an estimate | The state machine implements `estimateCommandNanos`, and the wait is within 10 s |
| `upgrade_with_truncated_feed` | With one replica down after the upgrade, a read from the feed's start is `unknown` and a backup fails, for 5 minutes. That undoes [HANG-29's fix](hang-29-truncated-feed-after-upgrade.md), since the absent replica may have those records | A backup with `--feed-from` works at once. After at most 310 s the read and the whole backup do too. It ran against cffc894 |

## The other nine scripts

| Scripts | Test file | Seen to fail |
|---|---|---|
| `run_eviction_load` | `test_evictions.py`: the same load and checks, with 32,768 ids kept instead of 160,000 | Yes: if recently evicted ids count as new, 5,868 second executions in three feeds |
| `hold_expires_early_after_peer_timeout` | `test_hold_expiry.py` | Yes, with [WRONG-23's fix](wrong-23-time-counted-twice.md) reverted, but only after an addition: see below |
| `upload_circulates_on_slow_link`, `upload_fails_on_shared_uplink` | `test_slow_uplinks.py` | The first |
| `large_results_stop_all_replicas`, and the two `…_expire_under_budget` | `test_embedded.py`; its state machine has one scope, not four | No |
| `partial_tls_input_is_not_charged`, `offline_backup_exhausts_heap` | `test_container_memory.py`; the backup's state has orders of 500 seats, not of one | No |

The exact port of the hold's script passed twice with the fix reverted: on these cores each hold was seen to end 120 to 210 ms late, which hid a gain of 17 ms.
The test therefore also bounds the log time's gain on the wall clock, at 5 ms.

## Each change

| Change | What was tried |
|---|---|
| Read-only views, the sealed `DiskState` and its invariants, the heartbeat's layout, merged constants | `test_disk_states.py`, seeds 1 to 3: 42 rounds of starts on intact, empty, copied and rolled-back disks, with and without the watermark. Kills, drains and pauses followed each stage, and in seeds 2 and 3 about half of them met fsyncs of 300 ms. Nine replicas with leases ran 180,093 linearizable operations through three rollbacks, a wipe, a pause and three partitions. No invariant stopped a replica. The views' diff was not read line by line |
| Both watermark slots; a load during a catalog switch; the prefetch of a replay | The same test has 400 events, which exceed the working set, and snapshots. The prefetch starts at the applied index, which the log's cache never evicts, and a batch's 128 scopes always fit its 256 loads |
| Sessions as bytes in pages | `test_evictions.py` before and after it. By reading, no caller keeps the shared buffer, and no captured page changes |
| Resent copies in `ProposalQueue`; thread priorities | 30,000 operations a second on three replicas and four cores, with fsyncs of 1.5 s, a leader capped at 6 Mbit/s, a partition and a wipe. 1.5 million operations were linearizable, 389,494 of them unknown, and the rate returned after each fault. Every removal from the queue updates its counts |
| The paced fan-out, and the shared CRC | `test_many_connections.py`: 1,200 watchers, half with gzip, stall, vanish and resume during six faults. Each map is exact at each id, each trailer is valid, and the sockets are released. A planted wrong CRC fails it. The benchmark's 2,000 watchers agreed |
| 256 sockets for each poll | 2,000 requests wait at a paused gateway and a paused leader, and a fifth of their connections is reset. All others are answered, and each runs once |
| The HTTP client without reflection; an update's empty fields; a gateway's JVM options | `test_transports.py`: 20,000 random requests of 39 operations have equal responses over HTTP and gRPC. `gateway-faults.yaml` was linearizable over both |
| The public channel beside a code, 414, the feed's age, the write trace, the archive's two fixes, the browser's authority | Only read |

Two runs over HTTP had 3,070 and 8,956 unknown outcomes, at 2,000 requests a second on 1,500 connections and 1,000 on 200. With 1,000 on 4,000 there were none, so the pools were probably too small for latencies of 0.3 to 1.3 s.
A filtered page of the feed can end a few indexes before the log, as the manual allows; the comparison of the transports waits for that.

**Not tried:** power losses, packet loss, `DiskState.Stopping`, more than one damaged disk of five, the design rate, and the changes in `bench` except by using it. No test observes which `DiskState` a kill met.

## The repairs of six planted bugs

These verdicts on b847fd15 and 82290d90 are from reading.

| Edit | Verdict |
|---|---|
| `ConditionalCommitTest` withholds the offer's withdrawal | It had lost the assertion for the time after the withdrawal. That is restored, and passes |
| `SlowHolderTest`, `BacklogAttributionTest`, `SessionTableTest` | Each keeps its former case, and gains one |
| `commit-earlier-term` | It means its description, but now removes `minCommitIndex` too, so it no longer shows that the term's check is needed by itself |
| `no-operator-reserve` | It means its description: a full gateway refuses the recovery, also without a leader |
| `skipped-sequence-runs-twice` | The edit is unchanged; only its test is another |

## The last two fixes

Another tester (a model) tried to break fc0cbc31 and 8385e223, and found no loss, divergence or second execution.

**One remainder of fc0cbc31; not fixed.** `dropOldestResults` still measures age across a restore's index gap. The first time that results reach the hard limit, it drops all restored ones instead of the oldest eighth.
With a limit of 64 KiB, 700 results and 100 new writes, none remained, against 602 without a restore. Their resends are `session_expired`, so no answer is wrong.

| Can a sealed session that keeps its results… | Verdict |
|---|---|
| change the replay of a log of 30b2e9ac? | No, by reading. That release never seals, and its sequences are at most `Long.MAX_VALUE / 2` or counted from 1, so `firstKeptSequence` cannot reach the marker |
| make replicas diverge? | No. The marker is in the snapshot. Two tables, one reloaded from its snapshot at random, agreed on 1.2 million random commands with 600 seals; 30,324 were duplicates of sealed sessions |
| run a write twice? | No. That run executed no sequence twice, and none of a sealed id |
| grow without bound? | No. It gains no result, and the hard limit and evictions still apply. The run's modelled bytes stayed within the budget |

| Can taking the snapshot's digest at each start… | Verdict, by reading |
|---|---|
| hide a reverted leader's fork? | No. The digest is of a committed entry, and the leader compares it with its own log, never with its metadata. It only fills in for a missing digest |
| evict a needed digest? | No. It is added once, and only if the log lacks that entry or holds an uncompared copy. The log then starts at the snapshot, so an earlier digest is unreachable. A later one is of an unfinished install, whose repetition records it again |
| make a start look like a rollback or a copy? | No. Each start already writes its start mark, the digest joins that write, and no mark includes it |

Three real replicas with default settings were restarted 46 times across 23 snapshots each: the leader, a follower or all, by SIGKILL or SIGTERM, and seven times without their watermarks.
All 76 starts were vouched for, none was flagged or taken for a copy, and each replica had every order after each restart.

**Not checked:** a real power loss, so those restarts probably never took the new path; a reverted leader together with that path; a replay of a log of 30b2e9ac; a real archive's restore above 64 MiB of results; the two commits' own tests and planted bugs; LOSS-262.
