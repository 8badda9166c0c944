# Logs without an id are compared by content

**Problem.** Three known issues concerned the first start after cffc894 or e15b2a44. Their directories have no log id (WRONG-55), no record that a replica wrote its own last entries (LOSS-130),
and no record of what its retention deleted (OTHER-36). The first two are one fault: equal terms and indexes were taken for equal entries.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| The upgrade needs all replicas | The foreign directory and the forked one take part too. And 30b2e9ac can have such a log, whose restart needs only seven |
| Find the last leader in the feed, and use `RevertDetector` | That entry can have expired, and it does nothing for another log |
| Ignore only the peers that differ | The forked leader has the longest log, and six replicas with neither entry elect it |
| The side with more holders wins a conflict | A fork can reach more replicas than the two that keep an acknowledged sale |
| **No part in the protocol before the content matches** | Chosen: `LogComparison` |

## Decisions

- The rule applies to every start in an anonymous epoch, so nothing is stored. Other logs send no new message.
- One entry is compared: that at the last position with equal terms. It has a log time in milliseconds and a payload. Usually that takes one round trip, and a binary search otherwise.
- A conflict is decided by a peer that serves requests, or by an election quorum against one directory. Otherwise both sides wait for the operator. That is an outage in place of a guess.
- The counts and the 4 s are those of the disk's verification, and run at the same time, so seven replicas still suffice.
- A directory that shares no stored entry with its peers can equal one of another log. [An earlier entry](independent-test-identity.md) called that impossible to decide. It needs no decision: it waits until it is emptied.
  The price is that step for a replica that was down for longer than the retention, or that has only a snapshot.
- For OTHER-36, an absent prefix of version 1 or 2 becomes a gap below the expiry index, as that of version 3 does. A prefix that a restore skipped is absent again once all peers have reported.

## A fork that was already applied (WRONG-160)

One entry does not expose a fork that the old release had applied and then continued with common entries. That replica sold a seat twice.

| Option | Result |
|---|---|
| Compare whole feeds | Misses a fork that is older than the retention, and reads gigabytes at the start |
| Every replica installs the first leader's snapshot | The leader can be the diverged one, and all nine transfer the whole state |
| The leader logs its digest | A diverged leader then fences the other eight, at every restart |
| Compare at the first padding entry | Needs no new entry, but ties the comparison to an unrelated rule, and the simulator's converted disks already have padding |
| **A `StateCheck` entry, and a majority of equal digests** | Chosen: `StateComparison` |

Each replica applies the entries before the first committed check, hashes the state machine's snapshot on a storage thread, and reports that in its heartbeats. It runs no query and no later entry until a majority agrees.
The agreed digest is part of the snapshot, so a replica that starts weeks later can still compare, and one that installs a later snapshot need not. Both sides of such a fork were acknowledged, so the fenced directory keeps its data.

A first version ended the comparison with the epoch's identification, and made that wait for nine equal digests. It cost a second election in every upgrade, which `AnonymousEpochTest` refused. An identified epoch now has an even id, and so stays recognisable.
Opaque bytes cannot be compared unless equal states write equal ones, so an embedded state machine must say so. `InventoryDifferentialTest` checks that for the inventory after each restore.

## Limits

- Three holders that cannot reach each other for 4 s, one of them reverted, are the case of LOSS-12. They can then also diverge. This was reasoned, not tested.

## Evidence

`check_foreign_directory.py` on three processes of e15b2a44 fenced a shorter and a longer foreign log, and `check_retention_upgrade.py` passed from that release. A fork ran only in the simulator.

The test of LOSS-130 kept the epoch's id, which no log of e15b2a44 has, and now erases it. `FeedTest` required the deleted prefix of version 1 to be absent, which is OTHER-36 itself.
A wrong guess: the first fix looked only at the identity's version, and missed a converted feed under a later identity.

## The exact rules

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

Until then a term and an index do not identify an entry. So a starting replica sends no heartbeat before it has compared its log with its peers',
by the digest of the entry at their last shared position, from the log or the feed. The first matching row applies:

| Comparison | The replica |
|---|---|
| A peer that serves requests matches, or conflicts | Starts, or stops as fenced |
| A peer conflicts, and does not itself conflict with `e` replicas | Waits, because either side can have an acknowledged write |
| `e` peers match; or `e - 1` do, and all have a result or 4 s have passed | Starts |

An empty log matches every log. A peer that stores none of the needed entries counts as absent.
