# Reviewing the short manual

## Problem

The manual went from 79,000 words (13f822d0) to 41,400. The cut had to keep every limit, assumption, format and upgrade step that still holds.
Its own check did not run the upgrade, a recovery, S3 or the embedding examples. This review was by a model that wrote none of the pages.

## What was compared

The old and the new changelog, and each page of `reference`, `operations`, `guides` and `concepts`, were read side by side. So were the protocol, storage, transport and checker pages, the architecture's bounds, and the last 29 kB of the old protocol reference.
The rest of that reference and of the architecture, and the old simulator, fuzzing, testing and constants pages, were not compared.

No promise or clock assumption was weakened. Most losses were the conditions of a step that remained:

| Page | Lost, and now restored |
|---|---|
| Embedding | A new rule or snapshot format may be used only after `enableVersion`, and all replicas must give the same results during an upgrade. Without these, a rolling upgrade diverges. Also the identical replica list, plaintext, the runtime directory, `isDrained` and `readCommands` |
| Archive | `--s3-endpoint`, without which its commands go to Amazon; the default interval; that nothing is deleted without `--keep`; the permissions of a restore |
| Upgrades | What the old command and the old Java client can still do; the replica whose digest differs; that an upgraded cluster has no log id |
| Changelog | `read_strategy: lease` without `leases`; `leases: always`; the old client's feed over HTTP; a working set above its budget |
| API | `feed_version=2` and the lowest index in the recipe for a cache, which was wrong without them; `null` appends unconditionally; `+` in a query; the order of `Execute`'s responses; old refunds that name no seats |
| Clients | The feed example had lost its `catch`, so it closed the feed in an outage while the text said to poll again. TypeScript must resend the latest result |
| Command line | A refund without `--seats` refunds the whole order; `command_failed` may have taken effect |
| Configuration | A file's cluster-wide settings are ignored with a warning; the feed's size for each write |

Two sentences of the guarantees had become unreadable ("passes only in the case above", "the next step"). In all, the review added about 750 words.

Left out on purpose: the client's routing thresholds, the controller's cost model and the causes of elections, which the constants, `controller explain` and `admin.proto` have.

## What ran

All of it used loopback and four cores of a machine with a load average of 55 to 80 on 32, so the times are upper bounds. The new release was the tarball, unpacked outside any checkout.

| Procedure | Result |
|---|---|
| Upgrade from 30b2e9ac: three secured replicas from its `init`, eight writers and a feed reader on its Java client | 12,842 orders, each once in the feed, and no unknown outcome. The pin stayed. Writes stopped for 9.9 s, so "about 5 s" now says "on idle machines" |
| The new `init` on the old directory, and a restart; then adding a log id | Both work. Adding the id through `init` was not documented |
| The old command against the new release | `backup`, `controller pause`, `log` and `status --json` fail, as the page says |
| Rolling back with the old release and its backup | Works |
| An archive in SeaweedFS 4.18 under load: `--list`, `--verify`, `log --backup`, `cluster up --restore --to-index`, `restore --to-time` | The restored orders are those of the chosen moment |
| Two of three directories deleted; `recover`, then `--confirm` | The survivor's orders stay. The archive continues with a new base and a second range |
| The embedding guide, as a project of its own on the deployed artifacts: three nodes with certificates from `init`, both backups, and archives in a directory and in S3 | Every restore has the expected count |
| The change feed example, as the page now has it, through an outage of 18 s | It reports the outage, and continues with the next write |
| `distribution/check` with `tarball`, `demo`, `artifacts` and `clone` | Pass |
| The main job at `--time-scale 0.1 --rate-scale 0.025` | 53,785 operations, linearizable, none unknown. Void as a latency measurement |

The `ssh`, systemd and Docker steps did not run, nor did the upgrades from cffc894 and e15b2a44.

## Two bugs

**`cluster up --secure` told users to trust `ca.crt` in the browser.** That certificate is valid for any site, which is why `browser-ca.crt` exists, and the security page forbids importing it. The message now names `browser-ca.crt`.

**The feed's age fell to 1 s after a restart.** A start cuts the feed at the snapshot, and computes the later records again into a new segment. Before the first snapshot that is the whole feed, and the age was that of the oldest segment's file.

| Option | Result |
|---|---|
| Change the help text | The figure stays useless, and `feed_size_limited` depends on it |
| The span of log time | It stands still in an idle or stopped cluster |
| Write the first record's time as the segment's creation time | Retention reads that field as a time by which all earlier records were written. A leader's slow clock would then weaken one of its two conditions |
| The wall time of the oldest record, kept in memory | Chosen. Records of cffc894 have none, and fall back to the file's time. So does an oldest segment that has expired and that nothing has read since the start |

`FeedTest.replayedRecordsKeepTheirAge` got 0 s instead of 2 hours before the change. On real processes, a restarted replica and its peers now all report 24 s.

The suspicion that retention could delete records early was wrong. It does read the creation time, but of the *next* segment, and a replay only makes that later. It also needs the records' own log time to agree. So a restart can only delay an expiry.
