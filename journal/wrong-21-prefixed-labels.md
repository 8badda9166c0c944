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
