# SECURITY-5: a browser trusts the cluster's authority for any site

Found by an earlier review (a model).

## Symptom

The manual told users to import `ca.crt`. Whoever had the authority's key could then impersonate any site to them.

## Cause

The certificate has no name constraints.

## Fix

`init` and a secured local cluster also write `client/browser-ca.crt`: the same subject and key, limited to server certificates for the deployment's hosts, their subdomains and loopback. The manual imports that.

Constraints on `ca.crt` itself were rejected: each moved replica would need a new file at every client, and existing clusters a rotation.

## Tests

`BrowserAuthorityTest`. The old code has no such file, so the test was not run on it.

Chromium with only `browser-ca.crt` imported loaded `/livez` of a secured local cluster. `openssl verify` accepted a certificate for another host, signed by the authority's key, against `ca.crt`, and refused it against `browser-ca.crt`. Chromium printed no page for that host, but its error code was not captured.

## Cost

A browser needs the file again after a host is added. One that has imported `ca.crt` stays exposed until its user removes that.
