# WRONG-328: a manifest loads seat numbers as counts, and a range as one seat

Found by an independent tester of the user's journeys (a model).

**Symptom.** Under `Seat(s)` or `Seats`, the seats 1 to 20 of a row loaded as 210 seats. `A1-A10`, and `10-Jan`, which a spreadsheet saves for `1-10`, loaded as one seat.

**Cause.** Headings lose their punctuation, and nothing asked whether counts also read as seat numbers. Only ranges of bare numbers were refused.

**Fix.** Both are further lines with [two readings](manifest-ambiguity.md). The readings differ in the number of seats, so `--total-seats` settles them.

- A count without a first seat is ambiguous under `Seat(s)`.
- Under any heading, a row's counts are ambiguous if they are distinct, two differ by at most 2, and two consecutive lines have no aisle or category between them. Four such counts are ambiguous even then.
- A label is ambiguous if it has two numbers with a separator and no second prefix, two letters with a dash, or a number and a month.

## Options

| Option | Result |
|---|---|
| Read `Seat(s)` as `seat` | A file of row lengths, which loads correctly today, would silently get rows of one seat |
| Refuse any row with several counts | Refuses blocks between aisles, which have one reading |
| Refuse every label with punctuation | Refuses `AA-10` and `R1-S10` |
| Month names from the JDK's locale data | Written and removed: the tarball's runtime has no `jdk.localedata`, so it would have known only English, unlike the tests |

**Cost.** `T1-3` as a table's seat, and `left,6` before `right,4` without an aisle, now need `--total-seats`.

Of 178 rewritings of three manifests, as spreadsheets and people save them, none was misread. Only a count such as `2E+00` was refused although it has one reading.

**Remainder.** Without `--total-seats`, these still load in the documented reading, because no rule can tell them from valid files: a sum with a wrong value and an unknown word, a date saved as its serial number, and one seat number for each row under `Seats`.
Months are known in western European languages, and in numeric forms such as `1月10日`.

**Tests.** In `SeatManifestTest`: `loadsCountsThatCouldBeSeatNumbersOnlyWithTheMatchingTotal` and `loadsALabelThatCouldBeARangeOnlyWithTheMatchingTotal`, each beside a test of files that must still load.

## The remainder, checked again

Two of its parts were not impossible, since a second reading needs only a refusal:

- **A serial number.** A seat from 36,526 to 73,050 is ambiguous unless its row has another within 2. Refusing all such numbers would refuse a venue that numbers its seats with five digits.
- **Other languages.** One or two digits, punctuation and a word of three letters or more are ambiguous, so `10-VIP` now needs `--total-seats`. The reverse order still needs a known month, as `Box-10` is a common label.

`loadsALabelThatCouldBeARangeOnlyWithTheMatchingTotal` has four more labels, which failed before.

The wrong sum and the single seat numbers have exactly the text of valid files: a standing area, and the lengths of rows. Only a mandatory `--total-seats` ends them, by refusing nearly every file with counts, which [was declined](manifest-ambiguity.md). `refusesAWrongSumWithoutATotal` and `refusesOneSeatNumberForEachRowWithoutATotal` are expected to fail.

## OTHER-880: a label that resembles a date

An independent tester found that the seat `3-ADA`, which 0.1.0 loads, is now refused without `--total-seats`. It has the form of `10-sty`, a range that a Polish spreadsheet has saved as a date.
A list of every language's months would tell them apart, but would depend on the runtime's locale data. The refusal loses nothing and names its cause, so it stays as a cost, with a step in the changelog.
