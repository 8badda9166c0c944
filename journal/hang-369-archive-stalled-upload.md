# HANG-369: a stalled HTTPS upload stopped the archive

Found by a review against outside specifications (a model).

## How it showed

The server stopped reading one large upload. The writer neither retried nor logged anything.

## Cause

`HttpURLConnection` has no write timeout. The SDK's timer interrupts the thread, which a socket ignores, and then closes the connection, which waits for the blocked write's TLS lock.

## Fix

An upload runs on a virtual thread, whose interrupt closes its socket. The attempt then ends after its timeout of 1 minute.

Two options were rejected by reading. `SO_LINGER` needs an own connection factory, which loses the SDK's proxy settings. Another HTTP client adds jars.

## A stack overflow in the JDK

The test failed in one of three full builds, with a `StackOverflowError` that would have ended the writer. After the interrupt, `Socket`'s output stream closes the TLS socket, which writes `close_notify`.
If the send buffer has no room even for that, the write is interrupted too and closes the socket again, without end. Each frame closes the descriptor as it unwinds.

The store now takes that error for a stalled attempt, and repeats the upload twice. This works around the defect. A TLS socket layered on a plain one would avoid it, as the interrupt would close only the plain socket, but needs the connection factory that was rejected above.

## Tests

`S3UploadTest.uploadThatTheServerStopsReadingIsRepeated`. `stalled_tls_upload.py` passes.
The overflow did not recur in 120 further runs of that test, so `uploadThatOverflowsTheStackIsRepeated` injects the error.
