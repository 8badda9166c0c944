# OTHER-50: a power loss corrupts `identity`

**Found by.** A developer's campaign (a model): seed 2639 of the simulator at c017b4c6. It is a regression of b9db9462, the fix of OTHER-37. It was not shown on real processes, whose disks write a sector whole.

**Symptom.** After a power loss, a replica with an intact disk reported "identity is corrupt" and had to rejoin. All replicas make the write at the same entry, so one power loss could have flagged all of them.

**Cause.** The fix overwrote the file's checksum and version in place, and assumed that 16 bytes are written atomically. The simulator's crash writes any prefix.

**Fix.** The file is valid if each byte is that of its record in version 2 or in version 3. The ids are the same in both, and 16 of the 2^32 checksums are accepted for them. A start completes the write.

**Rejected by reasoning.** A rename gives the file another inode, and so detaches its marks. Undoing the fix brings OTHER-37 back.

**Cost.** A flip of the version's lowest bit is taken for a torn write, and raises the version to 3.

**Test.** Two tests of `IdentityVersionTest` failed before the fix. Seed 2639 passes at c017b4c6 with it.
