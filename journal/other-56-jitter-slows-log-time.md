# OTHER-56: jitter on one follower's links slows log time (open)

An independent tester of the election and clock fixes (a model) found it on real processes. One follower of five had 0 to 100 ms of jitter in each direction, and no clock was changed.
A hold of 120 s ended 0.97 s late, and one of 60 s 0.59 s late. That is about 1%, where the [guarantees](../docs/guarantees.md#limits) say 0.1%.
The control ended 0.23 s late after 120 s, and e15b2a44 with jitter 0.09 s late after 60 s.

- **Cause, by reading:** since c89efca6, `LogClock.measureHighestDrift` counts one peer's added delay of 20 to 70 ms that lasts for a window as drift, and the clock discards the part beyond 20 ms.
  `recordHeartbeat` keeps no credit when the delay falls, so each rise is discarded again.
- **Fix:** none was attempted. Undoing c89efca6 would let fast clocks end holds early, which is worse.
- **Test:** `LogTimeTest.jitterOnOneFollowersLinkDoesNotDelayExpiry` is expected to fail. Its hold of 30 s is seen to end 0.96 s late, and 0.30 s late without jitter.
- **Script:** `liveness/jitter_slows_log_time.py`. In a rerun, a hold of 120 s ended 1.21 s late, and 0.33 s late with `--control`.
