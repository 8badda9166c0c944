# HANG-12: writes stayed refused after a disk spike

## Found by
Predicted in credit-limit.md, and shown by independent testers of limits and of histories (models).

## Symptom
58% of the writes were still `overloaded` 40 s after a spike of 6 s.

## Cause
The latency target omitted the fsync. Below the latency of an empty queue, the limit fell to its minimum, and its own refusals prolonged the overload.

## Fix
The target includes twice the write time of the `w` fastest disks, and the rate is smoothed over that time.

## Attempts
The first test combined slow disks with a link so slow that the backlog rule replaced the leader. It now starts the overload with a milder limit.

## Cost
On slow disks, shedding begins later and keeps a longer queue: up to 3 s more.

## Test
`CreditRecoveryTest`.

## Rerun
The script passes, with 0% refused.
