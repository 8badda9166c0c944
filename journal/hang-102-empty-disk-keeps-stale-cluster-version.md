# HANG-102: an empty disk keeps a stale directory's cluster version

An independent tester of the formation fixes (a model) found it with `empty_disk_keeps_stale_cluster_version.py`: the replica sends messages of protocol 3 to e15b2a44, which closes the connection. It is open.

**Cause.** `VersionGuard.handleReport` enables any admitted peer's version, and a change of the formation id does not undo that.

No fix was tried.

**Test.** `MixedProtocolTest.emptyDiskDiscardsTheClusterVersionOfAStaleDirectory` is expected to fail: as the leader, the replica sends a field of protocol 3. Its control, `emptyDiskSendsProtocol2AfterAStaleDirectoryOfProtocol2`, passes.
