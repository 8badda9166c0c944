# OTHER-387: the region, the checksum and the versions of `head`

Found by a review against outside specifications (a model).

## How it showed

With `--s3-endpoint`, the profile's region was ignored, and a bucket with Object Lock refused every upload. In a versioned bucket, `head` gained 2.4 million versions a month.

## Cause

The region came only from `AWS_REGION`. The SDK's checksum trailer was off, with nothing instead. Each segment overwrote one key.

## Fix

The region comes from the variable or the profile, but never from EC2's metadata. Such uploads have `Content-MD5`. The latest header goes to `heads/N`, which changes every 1,024 segments, and `head` only selects that key.

Writing `head` every 10 s was rejected: the loss of the last 10 s would have restored as a shorter history. The first version wrote `head` only for a new key, so a lifecycle rule expired it; each base now writes it too.

## What remains

A versioned bucket still gets a version for each segment, on many keys. Only its lifecycle rule can delete versions.

## Tests

`S3UploadTest.uploadHasAChecksumAndTheRegionOfTheProfile`, `LostObjectsTest.noKeyIsWrittenForEverySegmentYetALostLastSegmentIsNamed`. `region_of_profile_ignored.py`, `upload_without_checksum.py` and `head_versions.py` pass.
