# OTHER-56: jitter on one follower's links slows log time

An independent tester of the election and clock fixes (a model) found it on real processes. One follower of five had 0 to 100 ms of jitter in each direction, and no clock was changed.
A hold of 120 s ended 0.97 s late, and one of 60 s 0.59 s late. That is about 1%, where the [guarantees](../docs/concepts/guarantees.md#limits) say 0.1%.
The control ended 0.23 s late after 120 s, and e15b2a44 with jitter 0.09 s late after 60 s.

- **Cause:** since c89efca6, `LogClock.measureHighestDrift` counts one peer's added delay of 20 to 70 ms that lasts for a window as drift, and the clock discards the part beyond 20 ms.
  `recordHeartbeat` keeps no credit when the delay falls, so each rise is discarded again.
- **Fix:** `JitterEstimator` keeps the largest recent decrease of the lead over each peer, which a fast clock cannot cause. Drift up to that size is pending: it delays expiry, but log time keeps it.
  It is discarded if the peer falls silent or its delay steps up. A new leader does not know its predecessor's pending drift, and discards its own highest jitter instead.
- **Other attempts:** a longer window was rejected by reasoning, as a successor would inherit the gain of a whole window. Counting decreases below a lead of 0 was built, changed no simulated expiry, and was removed.
- **Cost:** under jitter a hold ends later by about that jitter, whatever its `ttl_s`, and by up to as much again for each election. A decrease of over 500 ms counts as an outage, and that peer has the former rule for 30 to 60 s.
- **Test:** `LogTimeTest.jitterOnOneFollowersLinkDoesNotDelayExpiry`, `randomJitterDelaysExpiryByABoundedTime` and `onePeersCorrectClockKeepsHoldDespiteJitter` failed before. The planted bug is `jitter-counts-as-drift`.
  A hold of 300 s is seen to end 0.66 s late without jitter, 0.78 s with 100 ms and 0.89 s with 400 ms. The second test's first bound was a guess below the first figure, and was raised by 200 ms.
- **Script:** `liveness/jitter_slows_log_time.py`. Before the fix, a hold of 120 s ended 1.21 s late, and 0.33 s late with `--control`. It now passes, with 0.38 s.
