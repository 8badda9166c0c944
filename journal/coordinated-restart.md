# One coordinated restart instead of a rolling upgrade

## Problem

30b2e9ac ran beside e15b2a44. `core` asked in about 40 places whether a peer or the log had protocol 3, the codecs had two
tags for each of four messages, and the metadata had seven optional trailing fields. Seven rows of the known issues existed
only in a mixed cluster (LOSS-38, WRONG-3, CRASH-10, HANG-32, HANG-39, HANG-98, HANG-102). New code cannot end them,
because the faulty party is the old process. The next release replaces settings, identity and recovery, so a mixed cluster
would have needed both versions of each.

## Options

| Option | Verdict |
|---|---|
| Keep the rolling upgrade, with a third protocol | Not built. It keeps those rows, and every mechanism that this release deletes |
| Backup and restore | Not built. It loses client ids, kept results, pins and the feed's positions |
| Refuse old processes, and open old data | Chosen. It costs one pause of all writes |

## Decisions

- **The first start raises `identity` to version 4.** Before, that waited for the first entry of the new protocol, to allow a
  return. Now the first metadata write is already unreadable for old code, which would report a broken invariant instead of a version.
  The write stays in place, so a torn one must be recognised among three versions: 81 checksums instead of 16.
- **Protocol 4 is logged without waiting for absent replicas**, since no older one can connect. The state machine's version still waits for all.
- **Metadata formats 1 and 2 decode into a record of their own.** The current format then has no optional field, and can drop one.
- **Old fixtures come from real processes**, with the answers that they gave. They showed one difference: e15b2a44 printed the
  region in a `keep_leader` entry, which 30b2e9ac had already corrected to the replica.
  They also showed a latent fault of the older tests: their feed would have expired 7 days after it was written.

## Can old data still cause those faults?

| Row | On old data |
|---|---|
| HANG-32, HANG-39, HANG-98 | No. Each needs a running peer that lacks a message |
| CRASH-10 | No. The old release refuses the directory before it can recover |
| WRONG-3 | Not through an old leader. A recovery now has a random epoch, whatever the directories' release |
| LOSS-38 | Yes: a directory can end in a snapshot that was installed without a digest |

The first guess was that LOSS-38 ends with protocol 2. But the old expected failure needs only snapshots without a digest,
and those stay on disk.
A peer whose log ends in such a snapshot now reports the digest as unknown. A restarted leader that has an uncommitted entry of its own
at that position treats it as different, and rejoins. A leader that was not reverted pays that too, so offers keep their digests.
Two earlier attempts are in [LOSS-38](loss-38-installed-snapshot-has-no-digest.md).

That rule needs the leader's record that it wrote its last entries, which 30b2e9ac keeps and e15b2a44 does not. A log that e15b2a44 itself forked
just before its stop is therefore not recognised, as it was not by that release's own restart ([WRONG-14](wrong-14-reverted-machine.md)).

## Old programs

The Java client of 30b2e9ac read the inventory and the whole feed on all three transports, and its checkout, arena and compiled counters examples ran unchanged.
Its `sunlog log` did not: its printer fails on any unknown field, and each new log had a `policy` entry with one. The feed therefore gained no field.
Its `sunlog status --json` still fails in that way.

## The pause

`tools/upgrade/check_restart.py` ran from 30b2e9ac with 18 writers, on three cores of a busy machine. With 3 replicas the longest gap was 8.1 s: 1.4 s for the stop,
and the rest mostly for the JVMs, which started without a class archive while they trained one. With the archive created in advance it was 4.5 s,
so the procedure has that step. With 9 replicas on the same three cores, at a load average of 85 on 32 cores, it was 18.9 s, which misses the
target of 10 s. From e15b2a44, 3 replicas paused for 5.5 s. A last run with 3 replicas took 6.3 s. No run lost or repeated an order.
