# The ids of a moved tail survive a recovery

## Problem

[A recovery moves the uncertain tail](recovery-moves-tail.md), and gave its holds and orders new ids (LOSS-26). An acknowledged id then got `order_not_found`.
The survivor's files are the same whether its sale `o<I>` was acknowledged, or a lost leader gave `I` to another sale. While the id is `o<I>`, the second run must therefore not exist.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The term in the id | Breaks the released checkouts, and helps no embedded state machine |
| A gap of indexes at each election, and the tail left in place | Would delete all moving. But the released feed client throws `log_gap` |
| Padding, and the tail left in place | A consumer that stopped inside a lost leader's padding would skip the tail's sales without an error. So the feed's entries still move |
| [The reviewer's design](review-of-impossible-rows.md): a fixed window, no-ops, and aliases | A window for the peak load adds about 65,536 feed entries to each election of an idle log. Aliases need a case for each command. Each failover takes one more round trip |
| A logged window that follows the load, padding, and execution with the former indexes | Chosen. No alias, and no case for any command |

The rules are in [the protocol](../docs/protocol.md#the-index-window).

## Argument

A command at `i` was appended with a commit index of at least `i - W`. Every later leader has that prefix, and the size in force there, so its padding reaches `i`.
A size decreases when it is appended and increases when it is committed, and a new leader pads the largest one that it has not applied.

To save the round trip, a leader whose last commit is `k` terms old, for `k` of 1 or 2, uses indexes up to `(2k + 1) W` after its commit index, and at most `W` after its padding.
A later leader either has that padding committed, and pads `W`, or has a larger `k`, and pads `3W` or `5W`. A first commit includes the whole padding, so a commit in a term proves it.
This was reasoned, not model-checked. The simulator's `LogMonitor` checks in every run that no index gets two commands, committed or not.

## Wrong guesses

- With early commands only for `k = 1`, writes resumed 1.13 s after the loss of the leader's region, against a limit of 0.97 s. Such a failover takes two terms.
- With a smallest window of 128, a step from idle to 5,000 writes a second waited for the growth (`PacingTest`).
- Moved commands first kept their bytes, including a grant's intent. The winner crashed in about 50 campaign seeds.

## Cost

Each election adds 256 to 1,280 feed entries to an idle log, and up to 655,360 after the largest window. The log stores one entry for each 1,024.
A burst beyond the window waits one round trip. Throughput is at most 131,072 commands for each commit round trip. An election after two failed terms delays writes by one round trip.

## What no design can end

**An uncertain tail that an earlier release wrote gets new ids.** That release's leaders did not pad, so both runs above exist, and their files are equal. Keeping `o<I>` would refund another buyer's order.
The recovery keeps the sales, and the former ids name nothing (`TailMoverTest`). `moveCommand` remains for this alone, so no new command needs a case in it.
