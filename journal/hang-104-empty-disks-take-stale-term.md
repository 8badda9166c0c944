# HANG-104: empty disks take the term of a stale formation

**Found by** an independent tester of the fix of HANG-100 (a model), with `empty_disks_take_term_of_stale_formation.py`. That fix caused it.

**How it showed.** There were one survivor, empty disks, and a recovered directory of an earlier formation. The survivor's replica started once on an empty mount point, and then on its volume. After the stale directory's wipe, `recover --confirm` stayed refused.

**Cause.** `hasIdWithoutHolder` moves the empty disks to the stale generation once the survivor is absent. Its empty directory follows, so all peers have reported that id, and the disks take the recovery's term. That term prevents their return.

**Open.** No fix was tried. HANG-100's fix stays: that bug had the same effect, and needed only a plain restart of the survivor.

**Test.** `OtherFormationTest.emptyDisksReturnToASurvivorThatStartedOnAnEmptyDirectory` is expected to fail.
