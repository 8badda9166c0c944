# OTHER-401: a leader with a fast oscillator opens sales early

**Fixed** in two steps. **Found by** an independent tester (a model), on three processes.

**Symptom.** All wall clocks are right, the links are symmetric, and the leader's monotonic clocks run 10% fast. 53 of 60 sales opened early, by up to 81 ms, against none with correct clocks.

**Cause.** `MedianWallClock` ages each peer's reading, for up to 1 s, on the leader's capped clock less 0.1%. The rate's error thus enters all lower bounds, which override the correct wall clock.

**First fix.** A reading's age is the own wall clock's advance, limited to between 90% and 99.9% of the capped clock's. A correct wall clock thus corrects the oscillator, and a step of it changes the age by a tenth at most.
Without a time server the wall clock is as fast as the oscillator, and corrects nothing. So the lower bounds now use each peer's latest reply, and only the midpoints the fastest of the last second. That leaves the error of one heartbeat interval: 10 ms at 10%, less the link's delay.
Ageing at 90% alone would have made [OTHER-384](other-384-old-clock-readings-delay-sales.md) a hundred times worse.

**Cost.** If the leader's wall clock is wrong, a reply's queueing delays the opening too. If that clock stops or steps back while five replicas are down, OTHER-384's delay grows by up to 10% of the time.

**Tests.** `MedianWallClockTest.fastOscillatorDoesNotAdvanceTheTimeWhileAllWallClocksAreCorrect`, whose helper now also passes the own clock, and the two tests after it.

## The last 10 ms

The [review](review-of-the-outage-fixes.md) found that the manual had gained a limit in place of the rest of the fix.

**Fix.** A reading ages at 90% for its first second, whatever the own wall clock says. Later it ages as before, less the 100 ms that it has lost.
That alone would let the fastest reading lag by up to 100 ms, so that a correct own clock would count as wrong, and sales would open a link's delay late. A midpoint therefore takes the later of the fastest and the latest reading. The tolerated lead of the own clock is 30 ms instead of 20.

**Cost.** With correct clocks a sale opens up to 10 ms later. OTHER-384's delay is 0.1 s longer.

**What it assumes.** After that second, a silent peer's clock advances with the leader's. If four are down and both of the leader's clocks are fast, those five are a wrong majority.

**Tests.** `ownWallClockThatIsAsFastAsTheOscillatorDoesNotAdvanceTheTime` lost its marker, and `oldFastestReadingDoesNotAdvanceTheTimeIfBothOwnClocksAreFast` no longer accepts 10 ms. `correctClocksAreLateByATenthOfAHeartbeatIntervalAtMost` bounds the cost. The test of the own clock's steps now uses a reading of 10 s, as a younger one ignores them.
