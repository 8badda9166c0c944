# WRONG-19: the body of a GET is ignored

Found by an independent tester who followed others' leads (a model).

## Symptom

`GET /v1/events/gig/orders` with `{"buyer":"ada"}` listed every buyer's orders.

## Cause

A GET took its fields only from the query, and nothing checked for a body.

## Fix

A GET with a body, chunked or not, is `invalid`. Only public resources, such as health checks, discard one.

## Tests

`RequestAdmissionTest.getWithABodyIsInvalid` failed on the old code.

On real processes, `get_body_is_ignored.py` passes.

## Cost

A client that sent a body such as `{}` with a GET now gets 400.
