# WRONG-9: a manifest is misread in three ways

Found by an independent tester of the box office (a model).

## Symptom

"Total seats" became a section, mixed steps gave false aisles, and numbers restarted after 112A.

## Cause

Sums were recognized only by names that end in "total" or "sum". One distance was guessed for a whole row. A run continued from the last seat's number, which is 0 for a label.

## Fix

`SumLines` refuses a line that has a word for a sum in its name and the sum of its adjoining lines as its value. Either alone gives a warning: a floor of 200 beside two stands of 100 is a valid manifest, and nothing in the file tells it from a sum with an unknown name. Each seat keeps its line's step. A run continues from the last number, in its direction.

## Tests

New cases in `SeatManifestTest`.

On real processes, `manifest_sum_line.py` and `manifest_step_aisles.py` and `manifest_continued_numbers.py` pass.

## Cost

None.

## A regression in the first fix

To admit a section such as "Tribune Total", the first fix ignored the section's name on a line with a row. An independent tester of the fix (a model) loaded `Stalls Total,A-B,20`, which e15b2a44 had refused. The name now counts unless an adjoining line has the same section.

The same tester found two more. Any two successive steps of 2 counted as an even run, so a row without seats 5 and 7 lost both aisles; the steps at the ends of such a run now decide. And "TotalEnergies" counted as a word for a sum.

## The rule that replaced both fixes

An independent tester of clients (a model) sold 36 seats as 72. Adjoining lines `Total,Stalls,20` and `Total,Circle,16` passed as a real section, a category `Total` was not examined on a line with a row, and `Stalls,Total seats,20` after all sections equalled no adjoining sum.

Neither value nor position tells `Section Total,Stalls,20` from `Tribune Total,A,20`, so those rules are gone. A word for a sum in any cell is an error, unless the line has `yes` in the column `not a sum`. In an ignored column, only cells of up to three words count.

`SeatManifestTest` has six new cases, which failed on the old code. `sectionWithRowsMayBeNamedLikeASum` now needs the column. `manifest_total_lines_are_loaded.py` passes.

Cost: a real name with such a word needs the column, also one that e15b2a44 accepted. A sum without a known word still loads, with a warning only if it has no row and equals all other lines.

## Captions of subtotals

An independent tester of the clients' fixes (a model) loaded 36 seats as 72 with `集計`, the caption of Japanese Excel's subtotals. The word list now has it, a bare `計`, and the Chinese and Korean captions. `SeatManifestTest.namesTheLineAndTheCause` has the first two.

## Subtotals in any language

An independent tester of the embedding and client fixes (a model) loaded 40 seats as 80 with `1階計`. A longer word list would have refused names such as `時計`, and missed the next language.
A line without a row is now an error if it repeats the name and the seat count of the rows above it. Its two cases in `namesTheLineAndTheCause` failed on the old code.
Cost: a real `Stalls standing` with exactly the seats of `Stalls` needs the column `not a sum`.

## Why the remaining sums cannot be recognized

Take the lines `North,A,10`, `South,A,10` and `Arena,,20` under `section,row,seats`. In one venue, `Arena` captions the total of 20 seats. In another it is a standing area, and there are 40.
The two files have the same bytes, and the loader has no other input, so every rule treats them alike. e15b2a44 loads the second, which is valid and must keep loading. Therefore the first loads too.
The argument holds for any name that can be a section's, so no word list or rule on values and positions ends it. Each one only refuses more valid files.

The line gets a warning if it equals all others together. `SeatManifestTest.rejectsASumWithoutAKnownWordOrItsSectionsName` is expected to fail, and `warnsOfASectionWithOnlyTheValueOfASum` requires the valid reading.
