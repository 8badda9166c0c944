# OTHER-53: two kinds of valid manifest are refused

**Found by.** An independent tester of the feed and client fixes (a model).

**Symptom.** A note with the second line `NW1,NW2,NW3,NW4` is refused. So are concatenated files with byte order marks, if the first heading is quoted and contains the separator. No wrong seat is loaded.

**Cause.** Since WRONG-59, `NW3` counts as a seat value, so the note's line resembles a record between stray quotation marks. The second byte order mark is removed only after the CSV parser has split the heading.

**Fix.** None was attempted, for lack of time. A narrower seat value would drop rows silently again.

**Tests.** `SeatManifestTest.acceptsANoteWhoseSecondLineListsCodes` and `readsConcatenatedFilesWhoseFirstHeadingContainsTheSeparator` are expected to fail.
