# WRONG-59: manifests load wrong seats with exit code 0

Found by an independent tester of the clients (a model).

## Symptom

A second header became a seat, two stray quotation marks dropped rows, and a subtotal doubled a section.

## Cause

A repeated header was compared exactly. The search for records in a quoted cell read only the first seat column, and no decimals. The rule for subtotals needed rows and the same case.

## Fix

A repeated header is recognized like the first. It is skipped if it has the same columns, and is otherwise an error. A byte order mark is removed from any line.

A line of a quoted cell is a record if any seat column has a value, also `10.0` or `AA-1`, or if it repeats the record's section. A line of only decimals is a price list.

A subtotal of rows is also an error in capitals. A comparison that ignores all case would have refused a real `Rear stalls` after `Stalls`, so that gets a warning.

## What stays open

After general admission, a line with the same count is an error only if it adds a word such as `all` to the name. `Parter` and `Parter razem` have the form of the real sections `Lawn` and `Lawn East`, which e15b2a44 loads. As in WRONG-9, no rule separates them, so both load with a warning. `SeatManifestTest.rejectsASubtotalOfGeneralAdmissionWithoutAKnownWord` is expected to fail.

## Tests

`SeatManifestTest.readsConcatenatedFiles` and eight cases of `namesTheLineAndTheCause` failed before the fix. `acceptsLinesThatResembleSumsHeadersOrRecords` guards valid files. The script is `manifest_loads_wrong_seats.py`.

## Cost

A real `STALLS STANDING` with exactly the seats of `Stalls` needs the column `not a sum`. A note of several lines that imitates a record is refused.

## Follow-up

An independent tester of the feed and client fixes (a model) showed that a repeated header with one unknown required heading, such as `Section,Row,Number`, loaded as a seat. A line without a seat value is now a header if two cells name their own columns. It is an error, because `Number` could be a seat or a count. One known heading does not suffice, so the rule misses such a header in a file of two columns. Two cases of `namesTheLineAndTheCause` failed before this fix.

An independent tester of the settings and backup fixes (a model) showed that a repeated header with fewer than two known headings in their own columns, such as `Section,Row No,Seat Num`, still loads as a seat without a warning. That stays open, and `rejectsARepeatedHeaderWithOneKnownHeading` is expected to fail; in a file of two columns the missed header is refused, because its count is no number.
