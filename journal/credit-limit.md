# One credit limit and one resend rule

## Problem
Admission ran on the protocol thread, after parsing and queueing, with five stopwatches that corrected one
assumption: that the answer rate measures capacity. A second queue refused requests without telling the controller.
Four resend rules inferred loss, because every copy became an entry.

## Admission
The answer rate is the capacity only while late answers come out of a queue that does not shrink, so only then is it
measured. A stall gives no answers and its backlog shrinks, so elections and handoffs need no grace period.

| Option | Result in `OverloadTest` |
|---|---|
| Count any late interval | Sheds during a slow handoff (the planted bug `stall-counts-as-overload`) |
| The rate of all answers, as in cffc894 | With four timely reads for each write, 5,760 admitted writes failed in 8 s |
| The rate of the kind that holds most credits (chosen) | None failed. The price: reads are shed although only writes are slow |
| A limit for each kind | Not built. With the CPU short, reads would keep the latency at the target and starve writes |

Heartbeats keep their refusal count instead of a flag: the controller already compares it with the demand.

A known weakness, shared with cffc894 and not tested: if a slow disk alone makes every answer late, a limit that
has started falls to 1,024 and stays there while the demand exceeds it.

## Resending
A fixed timeout was the first guess, as the leader now drops copies. On a saturated link the copies took the
bandwidth, and 1,110 admitted writes failed. Answers to earlier batches now restart the timer, and none fail.

Pending reads used to follow every change of route. A starved cluster made 1,087 such changes in 139 s, so reads now stay
on an intact route. That gain was not measured.

## Real processes
Three replicas on one virtual CPU of an 8-CPU machine, after 65 s unconfined, with 80% reads. One run each; all
linearizable. The client and the rest of the data path also differ between the rows, so these are not this change's own gain.
Both builds of the last two rows answered 25,000 a second in full, and shed at 32,000.

| Code | Offered a second, for 60 s | Answered a second | Elections in the run | Unknown after the drop |
|---|---|---|---|---|
| cffc894 | 150,000 | 12,081 | 0 | 10,956 in 3 s, then 0 |
| e49edb0 without its rule for reads | 150,000 | 18,151 | 2, before this phase | 9,751 in 3 s, then 0 |
| cffc894 | 80,000 | 12,222 | 0 | 24,157 in 2 s, then 17,725 in 6 s |
| c94354f, which refuses without parsing | 80,000 | 46,767 | 0 | 37 in 2 s, then 0 |

The last row answers more than the steps before it did. Larger batches and further compilation are the likely reasons:
in the second row's run the compilers still took about 30% of the CPU after two minutes. So 80,000 was three times the
capacity before the phase, but only 1.7 times the rate during it.

Nine replicas did not fit that machine. They were overloaded at 40,000 a second before any confinement, and had
8 elections in 139 s, 7 of which kept the same starved leader.
