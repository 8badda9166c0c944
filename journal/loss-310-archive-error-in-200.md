# LOSS-310: an error document with the status 200 counted as stored

Found by a review against outside specifications (a model).

## How it showed

A mock answered one segment's upload that way. The segment was lost without a warning.

## Cause

The SDK does not read the body of a successful `PutObject`.

## Fix

Without an `ETag`, the writer reads the object back, and repeats the upload unless it is equal. Requiring the `ETag` was built first, but it stopped the archive on a test server that stores objects and sends none.

## Tests

`S3UploadTest.status200WithoutAnEtagIsAFailureUnlessTheObjectIsStored`. `error_in_successful_upload.py` passes.
