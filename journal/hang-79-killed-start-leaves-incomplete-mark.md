# HANG-79: a kill during the creation of the mark made an intact directory a copy

**Found by.** An independent tester of the core fixes (a model).

**Symptom.** The first start after a reboot was killed before it wrote the mark's path. The next start logged `DISK_COPY_DETECTED`, and an election quorum of intact directories had no leader after 40 s.

**Cause.** Since abe13c5d an incomplete mark is the evidence of a failed write, but a new mark was written in several steps under its final name. The files that name the latest mark were created in the same way.

**Fix.** Each of these files is written under a temporary name, synced and renamed. If that fails, the file is created empty as before, so a full runtime directory still leaves its evidence.

**Attempts and alternatives.** One attempt. Ignoring an incomplete mark was rejected by reasoning: it would hide a rollback after a failed write.

**Cost and limits.** Two more fsyncs and a rename for each new file, usually on tmpfs. A kill can leave a temporary file, which the next creation replaces.

**Tests.** `MarkCreationTest` crashes at each operation of each file's creation, and failed before the fix. Its first version also crashed in the later update of the mark, and failed there: the model tears a write within one page, which a kill does not. The script is `killed_start_leaves_incomplete_mark.py`. The tester's version killed the process at the second write; it now does so at the first, which lies within the creation both before and after the fix.
