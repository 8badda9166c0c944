# OTHER-382: `setReadSharingEnabled(false)` shared more reads

Found by a design review and reproduced by an independent tester of the clients (both models).

## Symptom

With the option off, 2,000 reads of a small event took about 30 requests, and with it on 2,000. The answers were linearizable.

## Cause

The option guarded the measurement of the answers' size, and not the sharing, so every event kept the initial interval of 2 ms. No test set it.

## Fix

It guards the sharing. The benchmark turns it off to stand for independent callers, so its runs with `--connections` or another `--api` from d49ca5dd until this fix may have sent fewer `GetEvent` requests than they report.

## Test

`SharedReadsTest.noReadIsSharedIfSharingIsDisabled`.
