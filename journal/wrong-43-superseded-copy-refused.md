# WRONG-43: a superseded change is refused when resent

**Found by.** An independent tester of the fixes of operators' changes (a model). It is a regression of the refusal of an ambiguous order (WRONG-7).

**Symptom.** Three identical copies of a change got `superseded`, `refused`, and `refused` with the advice to repeat it, which would undo the later change.

**Cause.** The error of a caller's wait grows with the ticket's age, and `superseded` was not logged, so a later copy found the order ambiguous. Only the copy that caused a refusal had its reason.

**Fix.** Where the outcome depends on the present time, the leader logs a refusal whose ticket has the latest possible time of submission. Every copy's outcome follows from that entry and those before it. A refused copy with a conflicting change is told to check the status.

Always using the largest error was rejected, as it refuses changes that are known to be the earlier ones.

**Cost.** One entry for such a superseded change. No format changes.

**Test.** `ChangeOrderTest.supersededChangeStaysSupersededAsItsTicketAges` and `copyOfAmbiguousChangeGetsTheFirstRefusalReason` failed without the fix. The planted bug is `logged-supersession-refused`.
