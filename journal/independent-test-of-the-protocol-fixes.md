# Independent test of the protocol's fixes since 0.1.0

A model that wrote none of them read the fixes of WRONG-322 and 400, CRASH-358, HANG-361 to 363, 377 and 445, and LOSS-313, and ran 90d305e6 on real processes. The machine was overloaded, so latency was not judged.
It found [WRONG-491](wrong-491-a-partitioned-followers-gain-is-adopted.md), which is open, and no lost write.

## What ran

The recorded runs used the checker of `tools/audit/load` with random faults, on nine replicas.

| Run | Result |
|---|---|
| Rolling upgrade from 0.1.0 at 1,500 requests a second, with 0.1.0's clients, gateways and archive writer. It was mixed for 9 minutes, with two returns to 0.1.0, kills, pauses, cuts, slow disks, two wipes, a rollback and a kill of all | No lost write or wrong answer in 205,000 answered writes and 682,000 reads. The report failed on overload during planned changes before the upgrade, and on an archive that ended early: 0.1.0's writer cannot read an upgraded replica, as the manual says |
| This release alone, for 7 minutes at 1,000 requests a second, with kills, pauses, cuts, wipes and rollbacks | No lost write, wrong answer or outage in 112,000 answered writes and 429,000 reads, 14,000 of them regional. The report failed on overload during planned changes, while other clusters shared its four cores. An earlier attempt was stopped unchecked for lack of CPU time |
| WRONG-322 with a copy of the running witness's directory, started twice | The order waited, as it must |
| Two replicas, of which a grant's only witness loses its disk | No leader within 25 s, as in 0.1.0. Two replicas tolerate no failure |
| The upgrade's claims, on three replicas | The cluster version waits for an absent replica of 0.1.0, and then rises. Afterwards 0.1.0 exits with identical files, and also exits on an empty directory. It restores a backup of the mixed phase, and refuses a later one. The new archive writer follows the whole upgrade |
| LOSS-313's trailing byte: e15b2a44's data under 0.1.0, and one replica rebuilt by this release | The byte was set. 0.1.0 opened that directory, became ready, and had every order |

## Verdicts

| Change | Verdict |
|---|---|
| `LateElectionTest` | Accepted. Both tests fail at the assertion of the 10 s, and each has a passing control. HANG-263's script has a limited uplink under load, so it shows the listed symptom; that the seed had the same cause was not checked |
| `GatewayBatchTest` | Accepted: another exact outcome, as the former one was untrue. The other assertions remain |
| `EmbeddedBackupTest`, `EmbeddedDirectoryTest` | Accepted: the same refusals, with a longer exact name |
| `FeedTest`, `RetainedIndexFileTest` | Accepted: the former expectation was LOSS-422. They now require the records to count as missing at both starts |
| Other tests that the protocol's fixes changed | None is weaker. They name protocol 5, or drop fragments where they dropped chunks to stage the same wait. `SlowHolderTest` only gained cases. The campaign's standard profile keeps its rules |
| The trailing byte without a new format | Accepted. 0.1.0 ignores it and drops it at its next write, and the replica then votes as 0.1.0 always did. A later optional field must write this byte even if it is 0 |
| WRONG-333's stateless backup | The argument holds: the file has nothing that a valid one without events could not have. Its test compares only the states, and with today's code; the header's fields were checked by reading |

## Leads

- A replica of 0.1.0 takes the abstention for a digest. It would be fenced if a majority abstained at once during a mixed phase, while its own comparison is pending. Not run.
- The trailing byte stays set after the install of a confirmed snapshot, since only a comparison clears it. No harm was found.
- `sunlog backup` once logged gRPC's "Panic!" with a stack trace as it exited after a timeout.
- Not run on processes: links that drop large packets, reverted memory, and the loss of all three witnesses.
