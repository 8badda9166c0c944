# WRONG-73: an ambiguous file date keeps a pin from a replica

**Found by** an independent tester of the fix of WRONG-72 (a model), with `ambiguous_file_withholds_running_value.py`. That fix caused it. e15b2a44 fails the script too, and also after the delay.

**How it showed.** A replica started with `read_strategy: leader` while it was cut off. An operator pinned `quorum`, and wrote it into the file just afterwards. The replica returned over a round trip of 1.2 s, and used `leader` until its link was fast.

**Cause.** `SettingsRounds.pollValues` returns no value if the date of either is ambiguous, so the clearly earlier value at the start does not extend the pin.

**Open.** No fix was tried. One would return the unambiguous value, and keep the replica unread. WRONG-72's fix stays, because that bug cancelled a pin permanently.

**Test.** `UnreadSettingsTest.pinHoldsOnTheRunningValueAlthoughTheFilesDateIsAmbiguous` is expected to fail.
