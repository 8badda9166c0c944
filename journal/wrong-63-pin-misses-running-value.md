# WRONG-63: a pin missed the value with which an isolated replica ran

**Found by.** An independent tester of the recovery and settings fixes (a model). The fix of WRONG-29 was incomplete.

**Symptom.** An isolated replica restarts with another `read_strategy`, its file is reverted, and a pin follows. After the heal it ignores the pin.

**Cause.** The leader extended the pin only to the file's present value.

**Fix.** `SettingsReply` also has the values with which the replica started, and their ages. The leader treats them like the file's.

**Cost.** Two fields in that message of protocol 3.

**Test.** `UnreadSettingsTest.pinHoldsOnRunningValueAlthoughTheFileWasReverted` failed before, and `laterRunningValueReplacesPinAlthoughTheFileWasReverted` has the other order. The planted bug is `unread-running-value-ignored`, and `pin_misses_running_value.py` passes.
