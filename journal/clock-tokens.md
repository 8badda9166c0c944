# Clock tokens and the capped clock

## The problem

A review of cffc894 found two kinds of wrong result under default settings.

- A hypervisor's pause stops `CLOCK_BOOTTIME`. The two replicas that confirm a lease read are neighbours, and may share
  one. After such a pause both still saw a valid lease, and answered from before a later leader's sales.
- Revocations, vote withholding and log time ran on `CLOCK_BOOTTIME`. A step of 1 s revoked a grant early, and chrony's
  default slew of 1/12 ended a 60 s hold after 56 s.

Both were reproduced on nine real processes. An `LD_AUDIT` library subtracted an offset from the replica's two clocks.
Tokyo was isolated and stopped with SIGSTOP, a seat was sold in Virginia, and the offset then hid the pause.

| | cffc894 | Now |
|---|---|---|
| Strategy in Tokyo before the pause | `lease` | `lease` with a token, `leader` without |
| Stale reads after the pause | In 3 of 3 trials | In 0 of 3, with a token or without. Two of the tokens were under 5 s old |
| A 600 s hold, 8 s after the leader's clocks step by 600 s | Expired | Held |

The first attempt showed nothing on cffc894: it stopped Tokyo before isolating it, so the new term waited in the sockets.

## Options for stopped clocks

| Option | A read in the leader's region, Tokyo | Verdict |
|---|---|---|
| No leases | 33 ms, and 231 ms in a Frankfurt that would hold a grant | Safe. This is what reads without a token get |
| The second confirmation from another region | 32 ms (not built) | Loses the local read, and two regions can still pause |
| The caller's clock as a third one | 1 ms | Chosen |
| The replicas' clocks alone | 1 ms | `leases: always`. Off by default, because of the stale reads above |

Simulated latency in ms on `paired.yaml`, with the leader in Tokyo, `w` = 3, and the event granted to Frankfurt:

| Gateway | Tokyo | Seoul | Frankfurt | London | Virginia |
|---|---|---|---|---|---|
| With a token | 1.0 | 33 | 1.0 | 20 | 94 |
| Without | 33 | 33 | 231 | 215 | 150 |

## Rules that had to change

**The lease must hold at `G0 + E / 0.9`, not at `G0 + E`.** A lease's 10% margin covers the rate error over the lease,
but that error accrues over the token's whole age. With a caller at rate 0.901 and a token of 4.5 s, the caller's clock
loses 490 ms, against a margin of 100 ms. For a promise of duration `D` that was asked for at `S`, safety needs
`E < 0.9 (S - G0) + 0.9 D`. `ClockTokenTest.slowCallerClockWithOldTokenDoesNotExtendLease` fails with the first rule.

**A long step adds nothing to the capped clock, not the cap.** With `min(step, cap)`, every jump puts the clock ahead by
up to the cap, and `ClockFaultTest.repeatedClockStepsDoNotShortenHold` fails. The price is that a stall of over 100 ms
does not count at all: holds and withholding last that much longer, and the tokens from before a long stall are
unusable. A lower cap would do that to a process under a CPU quota, whose period is 100 ms.

**A lease runs on the sum of the longer steps, not on each clock separately.** The first version ended a lease when
either clock had counted 90% of it. Two of 20,000 seeds then confirmed an expired lease, on a slow machine that was
suspended while NTP slewed it back: the raw clock missed the suspend, and the boot clock 1/12 of the rest. The sum gains
the jitter between the two readings, which was 0.2% at 50,000 readings a second and 0.7 to 1.3% at 200,000.

**A revocation waits 1.1 s.** A jump below the cap is still counted. An election needs the votes of at least 3 of a
lease's 5 replicas, but a revocation rests on the leader's clock alone.

**Log time runs 0.1% slow.** NTP corrected the boot clock's rate, and does not correct the raw clock's. An oscillator
that is 100 ppm fast would have ended a 600 s hold 60 ms early. That hold now lasts 600.6 s.

## Rounds with both kinds of read

The gateway classifies a read when it arrives, and a round keeps two lists. A round with a clock-free read asks a third
replica at once, and the lease rule answers the other list without waiting for it. Two alternatives were not built.
Separate rounds would double the probes to the leader. One confirmation for the whole round would let one curl slow
every read in its round to 33 ms.

The gateway ranks its promises when a heartbeat reply arrives, so a read is compared with one precomputed period.

| CPU time, on a busy machine | ns |
|---|---|
| The whole check of one token | 10 |
| Reading both clocks, once for each message, disk event, batch of requests and flush | 73, from 36 for one clock |

## The age of a token

The share of reads that used a lease, of about 1,000 at each gateway, simulated on `paired.yaml`. The caller gets a token
every 10 ms, and returns the newest that has the given age.

| Age in ms | 100 | 200 | 300 to 4,900 | 5,100 |
|---|---|---|---|---|
| Worst gateway | 0% | 18% | 100% | 0% |
| Best gateway | 18% | 100% | 100% | 0% |

Each second of age moves the checked time 111 ms ahead, and so does any time between the caller's sending and `G0`. The
server therefore reads `G0` when a request arrives, not when it is answered. A shorter lease would need younger tokens.
