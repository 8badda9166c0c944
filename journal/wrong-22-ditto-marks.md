# WRONG-22: ditto marks remove rows from a manifest

Found by an independent tester of the clients (a model).

## Symptom

With `"` in an ignored column of four rows, two of them were missing from the event, without an error.

## Cause

Two such marks are a valid quoted cell that contains the lines between them.

## Fix

A cell of several lines whose last line has the separators of a record is an error that names the line.

## Tests

A new case in `SeatManifestTest`.

On real processes, `tools/reproductions/clients/manifest_quote_drops_rows.py` passes.

## Cost

A real note that starts with a separator or a line break can be refused too.

## What the first fix missed

An independent tester of the fix (a model) put the marks in the first column. That cell ends with its line break, after which `String.lines` counts no line. The cell is now split at each break.
The first fix also refused a real note of two lines with commas. The cell must now start as the rest of a line does, with a separator or a line break.

## Marks on one line

An independent tester of clients (a model) put two marks on one line, which merged their cells and shifted the later ones. The check needed a line break.
A quoted text that starts and ends with a separator or a line break is now an error, and so is a name that is only a ditto mark, as a spreadsheet saves it.
Short lines stay valid, because e15b2a44 accepted them and a shift needs such a pair.

New cases in `SeatManifestTest` failed on the old code, and `manifest_ditto_marks_on_one_line.py` passes. One first case was wrong: after a space, the parser takes a mark as text and shifts nothing.

## A ditto mark with text

An independent tester of the clients' fixes (a model) lost 20 of 50 seats to a note `" (left only)` and a later `"`. A quoted cell of several lines is now also refused if one of them, read as a record, has a number in the seats' column. A last cell with only a line break is accepted again. `SeatManifestTest` has the cases.

An independent tester of the embedding and client fixes (a model) found a regression of that rule: it refused a note whose second line was `Seats 3, 4, 5, 6`. A number after a space no longer counts, since a mark after a space quotes nothing. Its case failed on the old code.

That reasoning was wrong. An independent tester of the embedding and gateway fixes (a model) padded only the seat counts, and lost two rows. A line now counts as a sentence only with a space after every separator. The new case failed before.
