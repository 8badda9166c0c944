# HANG-374: a restart of all replicas at the peak stops writes for over 10 s

**Open.** No fix has been attempted. **Found by** the [runs on separate machines](four-cores-at-the-limit.md) and an [audit](independent-check-of-0-1-0.md), and listed by a review (all models).

**Symptom.** At 200,000 operations a second, writes stop for 11 to 13 s, and about 3 million outcomes are unknown. No data is lost. Planned changes at 45,000 a second, 15 s after a cold start, had a p99 of 10 s, against 0.72 s when warm.

**Cause.** A leader commits after 5.6 to 8.9 s. By then over a million requests wait, the code is not compiled yet, and the compilers take more than one of four cores, so the gateways shed load for several seconds more.

**Suggested fix.** Admit less during a replay, and start with compiled code.

**Test.** `PeakLoadTest.test_writes_resume_within_10_s_of_a_restart_of_all_replicas` runs `restart-at-peak.yaml`, and is expected to fail. It needs a whole machine, and has been run only at 1% of its rate, to check it for errors. It failed there too, on four cores of an overloaded machine, which shows nothing about the peak. The planned changes have no test.
