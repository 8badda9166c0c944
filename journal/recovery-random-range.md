# A random index range after a restore or recovery

This replaces the clock of [recovery-index-range.md](recovery-index-range.md), and the marks of [WRONG-4](wrong-4-restore-reissues-ids.md).

## Problem

Ids and feed positions are log indexes. A new range started at the microseconds since 1970, so a clock that was behind reissued them (WRONG-4).
Each patch added evidence: marks, voters' marks, the lead of an index over its wall time, a period for protocol 2. `RecoveryPlanner` had 305 lines, and two tests still failed.
Two restores of one file under one clock reading have equal inputs, so only a random input can separate them.

## The constraint

The plan was a tag of log id, epoch and term in each id and feed cursor. Reading the released programs ruled that out:

- The inventory's manual promises that the order at index `I` is `o<I>`. Both example checkouts parse that number, with `Long.parseLong` and `Number`, and read the feed there. A suffix makes the Java one throw after every sale.
- The Java client's `ChangeFeed` resumes with a bare index, so no tag can protect it.

Those programs must keep working, and stay as protected. So an id has the 53 bits of its index and nothing else.

## Options

| Option | Result |
|---|---|
| A tag in the text that both parsers ignore | Only the first character and leading zeros: about 6 bits and a unary count |
| A tag in the low digits of a 63-bit id, with the feed accepting such ids as `from` | 9 bits beside a 53-bit index, because JavaScript rounds. It also breaks `o<I>` |
| Tags only for clients that ask | The default stays unprotected, and one order has two ids |
| The clock, plus a random part | To keep two correct clock readings apart, all choices for one reading must lie within a few million indexes. Two logs of that length then overlap for certain |
| A fixed gap, then a random start (chosen) | No clock and no marks. The risk below |

## The rule

`IndexRanges.chooseStart` serves both `restore` and `recover`. The start is above 2^51, which the clocks of earlier releases reach in 2041, and 2^38 past the last surviving index. It is uniform in an eighth of the indexes that remain.

- **The lost continuation of the same log** never overlaps: it would need 275 billion lost entries, 27 times the eight-year target.
- **A sibling** is another restore or recovery of the same data, of which this one knows nothing. Two siblings with `L` entries in total overlap with a probability of `L` in 7 * 10^14: 1 in 70 million for ten million entries, and 1 in 70,000 for ten billion.
  That is new for a correct clock, which separated siblings for certain. The fourth option shows that no rule has both properties within 53 bits.
- **A chain** loses a sixteenth of the room at each step on average, so the risk doubles every 11 steps. It ends after about 110 steps; none of 1,000 simulated chains ended before 80. A quarter would halve the risk and last about 60 steps; a sixteenth would double it and last about 200.

Ranges are no longer ordered, which had two consequences that the first sketch missed:

- A sibling's feed position can be beyond the end of the log, where a consumer got empty pages for ever. More than 2^30 beyond it, the answer is now `entries_lost` or `lost_after`. A sibling's index does not show where it forked, so the answer names the first fork with a random range. If that is an older one, a consumer reads more again than it must, and the example checkouts report `missing`.
- A sibling's client id can have a later issue index than the log. It would have started a session, and its eviction would have expired every later client id. It is now `session_expired`. The comparison runs only for an id without a session.

A recovery's term is the present one plus 1,000, so siblings can have equal terms. Their epochs separate them.

## Tests

`IndexRangesTest`, `RestorerTest.restoresOfOneBackupReissueNoId`, `RecoveryGenerationTest`, and the two sibling tests of `CheckoutContract`. The model's case `tail-clock-range` shows the reissue with a clock.
