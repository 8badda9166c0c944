# LOSS-305: bases shared a corrupt or expired chunk

Found by an independent tester of the public interfaces, and a review against outside specifications (a model).

## How it showed

One flipped bit in a chunk spoiled every later base, and `--keep` deleted the last intact one. A bucket's lifecycle rule far beyond `--keep` did the same by deleting old chunks.

## Cause

`BaseWriter` and `Pruner` took a listed name for an intact chunk, and a chunk was shared for ever.

## Fix

A base reads each chunk that it would share. It uploads a damaged one again, also under its old name, which repairs the earlier bases. Pruning reads all of the oldest base that it keeps, and else tries an earlier one. A chunk from before the pruned start is not shared, so no needed object is much older than twice `--keep`. See [the design](archive-trusts-nothing.md).

## Cost

Each base downloads the previous one, and each pruning one more: 1.9 GB each at 240 million seats, by arithmetic. Unchanged data is uploaded once per `--keep`, and stored twice.

## Tests

`LostObjectsTest.newBaseReplacesTheDamagedChunksThatItWouldShare`, `PruningTest.corruptBaseDoesNotReplaceAnIntactOne` and `noNeededObjectOutlivesTwiceTheRetention`. `j6_shared_damaged_chunk.py` and `lifecycle_rule_expires_shared_chunks.py` pass.
