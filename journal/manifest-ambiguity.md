# A seat manifest with two readings is refused

**Problem.** WRONG-9, WRONG-59 and OTHER-53 stayed open after five rounds of patches. `Arena,,20` below two rows of 10 is the same text as a sum and as a standing area, so each word list or
threshold only moved the error. A row with only the seats 14 and 16 was also sold as an adjacent pair, because single seats took their step from their neighbours.

## Options

| Option | Result |
|---|---|
| More words and name rules | Rejected: `Parter razem` and `Lawn East` have one form |
| A mandatory `--total-seats` | Ends every case that changes the count, and deletes most code. It breaks every existing script, also for a file of single seats that has one reading |
| Load with a warning | The former behaviour. A script ignores it, and seats are sold twice |
| **Refuse what has two readings, until the caller gives the missing input** | Chosen |

The two readings of a sum, a repeated header or a pair of stray quotation marks differ in the number of seats, so one number decides all three. The first refusal does not print the file's own count, which a
caller would copy. A step does not change the count, so it has its own option.

## What counts as a second reading

The rules now look for a possible reading, not for a likely one, so they need no names.

- **Sum.** A count that equals that of adjacent lines, a section, a category or the rest. The word list stays, because it also finds a sum whose value is outdated.
  A line with a row label (`C`, `12`) must equal a whole group of several lines. Otherwise every pair of equal rows would be refused, and with it nearly every file.
- **Header.** A seat that is not a label, in a section without a label. This needs no known heading, so `Blok,Rząd,Nr` is found.
- **Quotation marks.** The record's further lines are read as if the marks were text. If one has a value in a seat column, it is ambiguous. This replaced four tests of sentences, price lists and codes, and accepts OTHER-53's note, since `NW3` is no count.
- **Step.** Two single seats that differ by 2 are adjacent only if the skipped number is elsewhere in the row, or the section has a run of three odd or even numbers and no consecutive ones in that hundred. A skipped letter is an aisle, which is the safe error.

Byte order marks are removed before the CSV parser runs, which ends OTHER-53's second case.

## Cost and remainder

Two standing areas of equal size now need `--total-seats`. So does a note whose second line reads `Seats 3, 4, 5, 6`.

A section that sells only every second seat of every row has the text of one with odd or even numbers, and loads as that. Refusing it would refuse every such theatre; a column `step` states the other reading.
A sum with a wrong value and an unknown word is not found without `--total-seats`.

## Wrong guesses

- `11, 12A, 15` first counted as consecutive numbers, which refused a row of odd numbers.
- An old test continued a row of two single seats with a count of 2. That is also a pivot table's sum line, so the test now uses 3.
