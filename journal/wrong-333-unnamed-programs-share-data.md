# WRONG-333: data of another program was accepted

**Found by** a review of [the limits of the state machine's name](state-machine-name.md) (a model).

## Two programs with the default name

**Symptom.** With equal cluster and replica ids, one embedded program started on another's directory, backed it up, and restored its backup. `EmbeddedBackupTest.unnamedProgramRefusesTheDataOfAnotherUnnamedOne` reproduces that.

**Cause.** Both stored the name `unnamed`.

**Fix.** The default name is stored as `unnamed:` and the factory's top-level class, in the existing field of directories, backups and archives. Data that says only `unnamed` opens as before, and a directory gets the class at its next start.

| Option | Result |
|---|---|
| A mandatory name | Breaks every program without one |
| A warning | The wrong answers remain |
| The factory's own class | Anonymous classes are numbered in the order of the source, so an unrelated edit would rename it |
| **The top-level class, and any named program may take over** | Chosen. The earlier entry rejected class names because a rename would lock a program out. The takeover prevents that: the refusal changes no data, and names the one method to override |

**Cost.** A program without a name must get one when it renames or moves its factory's top-level class. To return to the library of 0.1.0, delete the file `state-machine`.
Programs that share one top-level class, or that 0.1.0 last ran, are still not told apart.

## The stateless backup of 30b2e9ac cannot be recognized

30b2e9ac's `sunlog backup --data-directory --no-feed` replayed an embedded program's log into the inventory, which rejected every command.

The file has a cluster id, a creation time, an index, a log time, a state machine version, and the state. It has no sessions and no replicas. The state is 14 bytes: its format, the applied index, and no events.
Take a ticket server with the same cluster id whose clients only appended records with `POST /v1/log`, or whose events were all deleted, at the same indexes and times. With a directory of e15b2a44, or before an upgrade's last step, its version is 1 too.
The same command then writes the same bytes, and that backup is valid, and must restore. No reader can accept one and refuse the other.

The safe behaviour: the embedded program refuses the file, since its `restoreSnapshot` cannot read that state; the source directory is unchanged; and no later release writes such a file.
`EmbeddedDirectoryTest.oldBackupHasTheStateOfAnInventoryOfRecords` shows the equal states, and `oldBackupWithoutTheStateIsRefused` the refusal. This half is impossible, not fixed.

## The remainders, checked again

| Remainder | Verdict |
|---|---|
| Two factories in one top-level class | Fixed for named nested classes, whose names are now stored. `unnamedProgramRefusesTheDataOfAnotherInTheSameTopLevelClass` failed before. Renaming such a class now needs a name, too |
| Two anonymous factories in one class, or two instances of one factory class | Open. They have no identity that survives an edit, short of `getStateMachineName` |
| Data that 0.1.0 wrote last | Impossible. It says only `unnamed`, and its owner must open it. `unnamedProgramRefusesTheDataThatAnotherLeftWithoutAClass` is expected to fail |
| The backup of 30b2e9ac without a feed | Impossible while every valid backup must restore. Its valid twin has no events, so refusing both would lose no sale, but would break that promise. `oldBackupWithoutTheStateAndTheFeedIsRefused` has the file that 30b2e9ac wrote, and is expected to fail |
