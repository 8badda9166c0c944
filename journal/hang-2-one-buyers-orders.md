# HANG-2: one buyer's orders stop all writes

Found by independent testers of limits, the box office and the data path (models).

## Symptom

One message of 70,000 orders of a buyer under a buyer limit stopped all writes for 83 s, and a restart replayed it. Purchases of an unknown hold did the same.

## Cause

Each such command decoded all of the buyer's reservations, or 1,000 of them: 2 ms instead of 1 µs.

## Fix

A command that reads 32 of a buyer's reservations creates a `BuyerSummary`: the seat count, and the purchased orders by hold id. It is derived, so no format or result changes, and it ends below 32 reservations. The rule that the order is among the first 1,000 after its hold is checked by counting pairs in the buyer index.

Rejected: a count for every buyer, which the memory model, being fixed, could not include; a bounded cache, which rotating buyers defeat; and skipping the seats while decoding, which by estimate still leaves 0.1 ms a command.

The general bound on slow commands and on the replay is HANG-30.

## Tests

`BuyerSummaryTest` counts decoded records, and compares the answers with a scan, also for two buyers with equal hashes. Its counter came with the fix, so it was not run on the old code.

On real processes, `slow_commands_stall.py` and `buyer_limit_burst.py` and `buyer_limit_replay.py` and `replay_time_unbounded.py` pass. In the last, writes resume after 0.3 s instead of 33.

## Cost

12 to 15 bytes of unmodelled heap for each purchased order of a summarized buyer.
