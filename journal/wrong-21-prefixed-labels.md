# WRONG-21: labels such as B1 escape a manifest's checks

Found by an independent tester of the clients (a model).

## Symptom

B1, B2, B7 and B8 were sold as adjacent, and so were B1, B10, B11 and B12.

## Cause

Only labels that are numbers were compared.

## Fix

The checks for gaps and for text order use the final digits of labels with a common prefix.

## Tests

New cases in `SeatManifestTest`.

On real processes, `tools/reproductions/clients/manifest_prefixed_labels.py` passes.

## Cost

None.

## What the first fix missed

An independent tester of clients (a model) added one label such as 2A. It had no number, so the gap to 9 was unseen, and the check for text order skipped the whole row.
A label's number is now its last digits, whatever follows them. Text order is checked for each prefix. A gap is also found across labels without a comparable number, as in 2, WC, 9.
12A may still replace 13 in a row that has 12.

New cases in `SeatManifestTest` failed on the old code, and `manifest_suffixed_label_disables_checks.py` passes. Cost: such rows can get an aisle that they lacked.

## Other digits, and several replaced numbers

An independent tester of the clients' fixes (a model) found no aisle in `１番 ２番 ９番`, and a false one in `9 11 12A 15` and `12 12A 12B 15`. Any decimal digits now count, and each label such as `12A` may replace one number of the row's own step. `SeatManifestTest.findsTheAislesOfARowWithMixedSteps` has the cases.

An independent tester of the embedding and client fixes (a model) found a regression of that rule: `2 3A 3B 4A 4B 7` had no aisle. Several labels now replace numbers only beside their own plain number. Two new cases failed on the old code.
