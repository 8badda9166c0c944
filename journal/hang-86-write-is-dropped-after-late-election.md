# HANG-86: one write misses the 10 s bound after a late election (the open remainder of HANG-64)

**Found by.** A developer's campaign (a model): seed 50004899 of the simulator at ec9c69fd, with 9 replicas. It was not shown on real processes.

**Symptom.** Under load, the check's write at one gateway has not succeeded 10 s after the faults. Another client's write succeeds there after 8.8 s, and at each of the seven gateways within 9.1 s.
Without load, the same seed passes after 8.2 s.

**Cause.** Two of the seven voters restart and wait 4 s for absent holders, so the election ends after 5.8 s. The first commit needs all seven, and takes about 2 s more.
Meanwhile the gateways send their backlog, and the leader appends only a part of it: they resend the same batches every 0.9 s, and the check's write times out after 9.4 s.
This is the pattern of the full proposal queue of HANG-64. The trace has no event for a dropped proposal, so the drops are inferred from the resends.

**Fix.** A full queue now [keeps each client's newest proposal](hang-64-gateway-misses-bound-after-late-election.md). This seed passed before that change too, so it does not test it.

**Test.** `FullBacklogTest.singleWriteSucceedsWithinTenSecondsAlthoughTheLoadExceedsASmallBacklog` is expected to fail.
