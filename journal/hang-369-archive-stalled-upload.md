# HANG-369: a stalled HTTPS upload stopped the archive

Found by a review against outside specifications (a model).

## How it showed

The server stopped reading one large upload. The writer neither retried nor logged anything.

## Cause

`HttpURLConnection` has no write timeout. The SDK's timer interrupts the thread, which a socket ignores, and then closes the connection, which waits for the blocked write's TLS lock.

## Fix

An upload runs on a virtual thread, whose interrupt closes its socket. The attempt then ends after its timeout of 1 minute.

Two options were rejected by reading. `SO_LINGER` needs an own connection factory, which loses the SDK's proxy settings. Another HTTP client adds jars.

## Tests

`S3UploadTest.uploadThatTheServerStopsReadingIsRepeated`. `stalled_tls_upload.py` passes.
