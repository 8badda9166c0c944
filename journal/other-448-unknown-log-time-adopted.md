# OTHER-448: a replica adopted the unknown log time

The campaign found it (seed 449100316): a heartbeat's reply had the log time -1, which the codec refuses, so its receiver would close the connection. It was in no release.

**Cause.** Since eecc4b32, a follower's log time is bounded by what `f + 1` peers report, and that is -1 if too few do. A replica whose corrected log time was further below 0 adopted it.

**Fix.** A negative time is never adopted. **Test:** `ReplicatedLogTest.unknownLogTimeIsNotAdopted`.
