# OTHER-401: a leader with a fast oscillator opens sales early

**Open.** No fix has been attempted. **Found by** an independent tester (a model), on three processes.

**Symptom.** All wall clocks are right, the links are symmetric, and the leader's monotonic clocks run 10% fast. 53 of 60 sales opened early, by up to 81 ms, against none with correct clocks.

**Cause.** `MedianWallClock` ages each peer's reading, for up to 1 s, on the leader's capped clock less 0.1%. The rate's error thus enters all lower bounds, which override the correct wall clock.

**Suggested fix.** Age a reading by the smaller of the capped clock's and the wall clock's step, and let a reply replace a reading that it disproves. Ageing at 90% would make [OTHER-384](other-384-old-clock-readings-delay-sales.md) a hundred times worse.

**Test.** `MedianWallClockTest.fastOscillatorDoesNotAdvanceTheTimeWhileAllWallClocksAreCorrect` is expected to fail.
