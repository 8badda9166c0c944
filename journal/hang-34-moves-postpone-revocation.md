# HANG-34: moves postpone revocation

**Found by.** An independent tester of histories (a model).

**Symptom.** With a leader move every second, a dead holder's event took no write.

**Cause.** Each new leader began the revocation's wait again, and a manual move ignored `Grantor.delaysHandoff`.

**Fix.** The move waits in the `Administrator`'s queue.

**Cost.** A move, and the changes behind it, wait up to about 2 s after a holder's failure.

**Test.** `MoveDuringRevocationTest`. It was not run without the fix.

**Rerun.** The script passes, with a write gap of 1.8 s.
