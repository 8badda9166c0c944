# Halving the reference, the operations pages and the guides

## Problem

The three directories had 36,000 words in 22 pages, and the changelog 6,800. Most of a page restated a `.proto` file, a help text, a metric's help or a Javadoc, and the copies had drifted:
`admin.proto` said that a recovery gives its moved entries new ids, which the runbook rightly denied, and it lacked two of the reasons for which a replica is not ready.

## Options

| Option | Result |
|---|---|
| Shorten every sentence | Not tried. The pages were already terse, and that made them hard to read |
| Generate the tables from the sources | Not built. The OpenAPI document and `--help` already are that, and the manual would stay as long |
| Keep each fact at its source, and explain only what no source says | Chosen |

## What each cut gave

The counts are `wc -w`, which also counts table bars.

| Page | Before | After | Where the rest is |
|---|---|---|---|
| API | 4,270 | 2,070 | Fields and feed entries in the protos |
| Benchmark | 3,252 | 950 | Options in `--help`; the report's definitions moved to the Javadoc of `Report` |
| Two clients | 3,385 | 1,050 | Options in the Javadoc; routing thresholds are named constants |
| Command line | 1,910 | 720 | `--help`. The manifest format stays, and its heuristics for sums are summarized |
| Limits | 1,045 | 600 | Those of the inventory were on its page too |
| Inventory | 4,835 | 4,730 | |
| Operations | 11,750 | 6,050 | Metrics' help texts, alerts' summaries and `--help`. The archive's single runs are in `continuous-archive.md` |
| Guides | 5,835 | 3,080 | The Javadoc of `StateMachine` and `SunlogNode`; `cluster fault --help` |
| Changelog | 6,807 | 1,130 | The lists of fixes are in the commits |

The aim for the pages was 17,000 words, and they have 19,200. The wrong guess was that the inventory's page had repetition too.
Removing `event_not_found` from every list and two examples saved 2%. The rest are rules from which independent models are written, so a further cut would only move them.

## The check

The shell blocks of the five guides that use a local cluster ran in one shell, with HAProxy 2.6. So did the examples of the API, both clients, the command line, the seat manifest and the benchmark, `init` on the deployment file, and backups and an archive's restore into a secured cluster of three.
The `ssh`, systemd, Docker, S3 and embedding examples did not run.

One mismatch appeared. After a restart in a cluster's first minutes, a replica reported its feed's age as 1 s, and the others as 125 s. The figure is the age of the oldest segment's file, not of the oldest entry as its help text says.
