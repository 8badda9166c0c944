# LOSS-3: a sale is lost although one of its holders is connected

An independent tester of storage (a model) found it on real processes. The hung disk and the missing election quorum were documented limits.

## How it showed

A sale committed on tokyo-1, tokyo-2 and seoul-1. tokyo-1 died, and seoul-1 returned on a volume snapshot. tokyo-2 ran and answered heartbeats,
but was a learner, 700 ms slower, had a hung disk, or reached too few peers. The seat read `free`, and was sold again.

## Cause

`DiskVerification.mayElectLog` dropped the required position 4 s after the start, while the peer that had reported it still replied.
The only way to use that peer's log was to elect it.

## Fix

- A restarted voter votes for no log while a peer with a better one has replied in the last 2 s.
- `LogTailExchange` copies that log without a leader. The holder sends from memory, where every uncommitted entry is.
  A voter that is too far behind for that catches up from another peer first.
- The other voters fetch too, so a restarted voter that needs a snapshot can vote for them without it. They do not withhold their votes.

Copying is safe because the source's log is more up to date. It would get every vote that the copier's would, so it has every committed entry of that log.

## Attempts

- The first version fetched after 3 s without a leader. A holder that had just restarted then lost the election to a peer with its copied log, which failed
  `ElectionTest` and `IncidentReportTest`. The delay now counts from when an election quorum is connected and one voter is blocked.
- The first version waited only below the required position. An entry can reach a connected peer after its binding replies, so a start now waits
  for any better log until it first hears a leader. That case comes from reasoning, and has no test of its own.
- A response first had at most 16 batches. With small batches and a round trip of 4.8 s, the second request cost the 10 s in a campaign (seed 2428 at de98b351).
  It now has up to 8 MiB, and that seed passes.

## Cost

- Such an election starts 1.5 s and one transfer later. All scenarios stay within 10 s.
- Safety wins if the holder replies but cannot send: the restarted voter waits without a bound. With a second replica down, writes then stop.
  That applies to a holder that still runs e15b2a44, and to a hung disk if no other replica has the entries before its cache.
  A holder with a round trip of many seconds delays the election beyond 10 s, which the developer of the liveness fixes (a model) found in a campaign.
- Two new messages, in protocol 3. The models in `models/` do not have the fetch.

## Tests

`ConnectedHolderTest`: the six faults of the holder failed with `LOST_COMMITTED_ENTRY` before the fix. Planted bugs: `replying-holder-times-out`, `log-tail-not-fetched`.

All five original cases passed on real processes with this fix alone. The mark of LOSS-12 now exposes their rollback, which caused [HANG-42](hang-42-rollback-mark-blocks-election.md).
`tools/reproductions/cases.txt` runs the same scripts with and without a runtime directory.
