# LOSS-50: an interrupt of a reader aborts the repair of a feed segment

**Found by.** An independent tester of the clients (a model), by reading the code. A developer of the change feed (a model) showed it in a test on real files, not on separate processes.

**Symptom.** A segment had two corrupt records among 500. After an interrupt of the reader during the repair, all 500 were a gap, and none could be attached.

**Cause.** The caller of `readCommands` ran the repair. Its interrupt closed the channel that syncs the directory, after the rename to the detached name. The prefix was not published, and the running replica did not know the detached file. No shared channel is affected: a read and a repair do I/O only on files that they open.

**Fix.** `Storage.readFeed` runs a repair in a new thread, and waits for it without regard to interrupts. The caller keeps its interrupt status.

**Cost.** One thread for each repair that a reader starts. An interrupted reader waits for the repair.

**Test.** `FeedRepairInterruptTest` failed before the fix.
