# Directories and backups record the state machine's name

**Found by** a reviewer (a model) who tried the product as a new user.

**Symptom.** On a stopped embedded replica without a snapshot, `sunlog backup --data-directory` and `sunlog restore` exited with 0, and the restored
snapshot had none of the state. With the counters example under 30b2e9ac, three increments gave a 535-byte backup of an empty inventory.

**Cause.** The commands replayed the log into the inventory, which answers an undecodable command with a rejection. Nothing said whose log it was.
A start had the same fault, and embedded programs had no stable way to make a backup.

## Options

All were judged by reasoning.

| Option | Result |
|---|---|
| A mandatory name | Breaks every existing embedded program |
| The class name as the default | A renamed or anonymous class, or a new class for a new version, would lock a program out of its data |
| The name in the log | A start would learn it only after replaying, and an old log still has none |
| A name with the constant default `unnamed`, in its own file and in the backup's header | Chosen. `identity` was not used, because log segments carry its checksum |
| Accept an old directory if *some* command decodes | One accidental match among millions of foreign commands would pass |
| Accept an old directory if *every* command is recognized | Chosen. The ticket server logs only commands that it has encoded itself, so it refuses none of its own directories |

The name is written only after the check has passed. A named program may take over `unnamed` data once, unless its name has the reserved prefix `sunlog-`.

## Limits

- Two programs that both keep the default name accept each other's data, if the cluster id and the replica id are equal too.
- An embedded program without `recognizesCommand` cannot tell a ticket server's directory of cffc894 or e15b2a44 from its own, unless `restoreSnapshot` fails.
  30b2e9ac's server is recognized by its file `configuration-directories`.
- A stateless backup that 30b2e9ac wrote with `--no-feed` is a valid empty inventory. One with a feed is refused.

## Tests

`EmbeddedBackupTest` covers the online backup under load, the offline backup with and without a snapshot, and each refusal.
`EmbeddedDirectoryTest` runs the commands on a directory and a stateless backup that 30b2e9ac wrote.
