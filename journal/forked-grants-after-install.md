# A forked log that continues after an installed snapshot

**Lead.** A review (a model) noticed that `ReplicatedLog.commitPrefix` replaced the grants only if the snapshot ended the log.
[WRONG-67](wrong-67-install-keeps-forked-quorums.md) had chosen that, because a forked entry after the snapshot "causes a truncation or a restart, either of which discards the forked grants".

**Reproduction.** The second half of that argument was wrong. A start replays the entries after the snapshot over the snapshot's grants, which is the very step that WRONG-67 had rejected.

1. A leader that holds a grant revokes it, and is later reverted with its memory. It appends intents of that grant, up to the end of the true log.
2. It restarts, installs a peer's snapshot from before its last entry, and is cut off before that entry is compared.
3. Its next start throws `an intent's grant is not open`. Nothing on its disk changes, so only a wipe would bring it back.

Without the restart, the table keeps the forked grants. That was shown in a unit test; no stale read was produced from it.
Two set-ups failed first. A reverted leader appended no new grant, so the grant must precede the machine's snapshot. And the simulator's monitor rejects a forked intent beyond the end of the true log.

**Options.**

| Option | Verdict |
|---|---|
| Truncate the entries after the snapshot | They can be one of a sale's three copies |
| Ignore the term's grants after every such install | The entries are nearly always true, and a handoff keeps the term, so this replica could lead without knowing a grant |
| Let `GrantTable` tolerate every contradiction | A leader's own error would silently end its grants |
| Replay the later entries over the snapshot's grants, and ignore the term only if one contradicts them | Chosen, for the install and the start alike |

A contradiction proves that the entry is forked. It is truncated, or stops the replica when a peer sends the true one. Appends and the applied state keep their invariant checks.

**Tests.** `ForkedLogInstallTest.forkedIntentAfterTheSnapshotDoesNotPreventAStart` and two tests of `ReplicatedLogTest` failed before. The planted bugs are `install-keeps-forked-grants` and `forked-entry-keeps-grants`. It has not run on real processes.
