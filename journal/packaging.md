# Packaging and the examples

## Problem

A deployment needed a JDK, Maven and a checkout on each of nine machines, and no application had used
the client or the node from outside this repository.

## Decisions

| Subject | Chosen | Instead of | Why |
|---|---|---|---|
| Runtime | `jlink` with the modules that `jdeps` names, plus `jcmd` | A whole JDK | One tarball of 89 MB |
| JVM options | One Bash function that both scripts source | Argument files | The heap sizes are computed from the machine |
| Crash-safe checkout | A stored client id, and fixed sequences (`withIdentity`) | `resumeSession` at sequence 1 | A session releases the hold's result when it sends the purchase, so a rerun would get `session_expired` |
| Killing the checkout | Its `--step` option, and SIGKILL | A proxy between it and the server | One test serves both languages, and covers the steps that are no requests |
| The demo's warm-up | Tokyo's demand | An even demand | The even one moved the leader to London before the first sale |

## What the checks found

- A project that depended only on `sunlog-client` got two Netty versions: 4.2.21 from the client and
  4.2.17 from `grpc-netty`. The BOM that aligns them in this build does not reach a user's. The
  client now names those modules, and `distribution/check artifacts` fails on a mix.
- `mvn deploy` writes metadata into the local Maven cache even with `maven.install.skip`, so the
  check deploys with a temporary cache.
- A secured replica under `strace`, as an unprivileged user, made 96 kinds of system call, all within
  the unit's filter. It created files only in its data directory and in `/tmp`. That run had no peers.
- When the demo's sales repeat every 45 s, the move from Frankfurt to Virginia comes up to about 8 s
  late, as its predicted gain is only 10 ms. The other moves take 2 to 3 s.

The image has not been built.

## The deployment guide on nine machines

`docs/deployment.md` was followed twice from the tarball, on nine fresh 2-core machines. They had neither
systemd nor `ssh`, so each remote command ran directly on its machine, step 5 ran on one of them, and step 4 was the
unit's `ExecStart` as the user `sunlog`, without capabilities. `systemd-analyze verify` accepted the installed
unit on each. The descriptor limit could not be raised above 20,000; the replicas logged their lower connection limit.

| Check | Result |
|---|---|
| Steps 1 to 5 | Nine healthy voters; seat 7 sold, and read as sold at another replica |
| No token; another cluster's token | 401 |
| An order with the `read` token; `controller pause` with the `write` token | `forbidden`, and the seat stayed free |
| Another cluster's `ca.crt` | `untrusted_certificate`; curl refuses too |
| A replica with another authority's certificate for the same ids, which trusts this cluster | Refused in both directions, and never ready. With its own files it rejoined |
| `init` and `copy_files` with one token replaced | All nine reloaded within 3 s: 401 for the old token, 200 for the new |

No command was wrong. The guide lacked the memory that a machine needs, a check of the refusals, and three log
messages that look like errors. A start took 6 to 13 s; `restart-time.md` has the cause.

## The guide under systemd

The guide's blocks of steps 1 to 5 were then extracted and run unchanged, over `ssh` and `sudo`, on nine Debian 12
`systemd-nspawn` containers with the guide's addresses, and a tenth as the workstation. The cluster had nine healthy
voters, sold seat 7, and gave both refusals. After SIGKILL, systemd restarted a replica and it voted again.
`systemctl stop` drained it in 1.5 s, with exit code 0.
