# HANG-13: changing the read pin times out the reads in flight

Found by independent testers of consensus and of histories (models).

## Symptom

Reads with a token timed out when the pin changed from `lease` to `quorum`.

## Cause

Under the `lease` pin the quorum rule skipped a round's leased reads, but marked the whole round as served. After the change no rule looked at them again.

## Fix

`ReadCoordinator` keeps the last served round separately for leased reads, and tests lateness by that one.

## Tests

`ReadPinChangeTest` makes all 16 changes between the four pins under load. It failed before the fix.

On real processes, `lease_to_quorum_pin.py` and `reads_time_out_at_strategy_change.py` pass. The first run of the former failed in its set-up, with an election on saturated cores.

## Cost

None.
