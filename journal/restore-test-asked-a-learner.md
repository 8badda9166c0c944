# The restore test asked a learner whether it was restored

`BackupTest.restoredClusterMatchesTheLogAndReissuesNoId` failed in one of three full runs on 8 cores: the status had `restored` false.

**Cause.** One of the three replicas was still an empty learner, and installed its snapshot a second after the election. It had answered the test's reads through a proxy, so the test took it for caught up. A replica knows of a restore only from its own log.

**Change.** The test waits until each replica is ready, and then requires `restored` of each, besides its former assertion. The product is unchanged: a client sees the field in a later probe.
