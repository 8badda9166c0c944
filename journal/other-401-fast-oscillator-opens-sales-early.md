# OTHER-401: a leader with a fast oscillator opens sales early

**Partly fixed:** up to 10 ms remain, as `ownWallClockThatIsAsFastAsTheOscillatorDoesNotAdvanceTheTime` shows. The [review](review-of-the-outage-fixes.md) suggests ageing only a reading's first second at 90%. **Found by** an independent tester (a model), on three processes.

**Symptom.** All wall clocks are right, the links are symmetric, and the leader's monotonic clocks run 10% fast. 53 of 60 sales opened early, by up to 81 ms, against none with correct clocks.

**Cause.** `MedianWallClock` ages each peer's reading, for up to 1 s, on the leader's capped clock less 0.1%. The rate's error thus enters all lower bounds, which override the correct wall clock.

**Fix.** A reading's age is the own wall clock's advance, limited to between 90% and 99.9% of the capped clock's. A correct wall clock thus corrects the oscillator, and a step of it changes the age by a tenth at most.
Without a time server the wall clock is as fast as the oscillator, and corrects nothing. So the lower bounds now use each peer's latest reply, and only the midpoints the fastest of the last second. That leaves the error of one heartbeat interval: 10 ms at 10%, less the link's delay.
Ageing at 90% alone would have made [OTHER-384](other-384-old-clock-readings-delay-sales.md) a hundred times worse.

**Cost.** If the leader's wall clock is wrong, a reply's queueing delays the opening too. If that clock stops or steps back while five replicas are down, OTHER-384's delay grows by up to 10% of the time.

**Tests.** `MedianWallClockTest.fastOscillatorDoesNotAdvanceTheTimeWhileAllWallClocksAreCorrect`, whose helper now also passes the own clock, and the two tests after it.
