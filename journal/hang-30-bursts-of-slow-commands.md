# HANG-30: a burst of slow commands stops all writes

Found by an independent tester of the clients (a model). It is the general form of HANG-2 and HANG-3.

## Symptom

Bursts of valid writes that take milliseconds each stopped all other writes for 20 to 52 s, with elections. After those commands had been made cheap, 10,000 commands of 15 ms in an embedded state machine still stopped writes.

## Cause

Every bound counted commands or bytes. The whole burst committed at once. It then ran on the protocol thread, or that thread took a long batch for a hang and waited for it. Queued conflict tests all ran, and only bytes made a snapshot due.

## Fix

The host now lends the core a clock for execution. No result depends on it.

- The protocol thread executes for 20 ms, and leaves the rest, from inside an entry, to the execution thread. It waits only while no command completes.
- The leader limits its unapplied commands to what the measured mean cost lets it execute in a commit round trip plus 166 ms. A cost is known only afterwards, so the limit also starts at 256 and grows with each round. A batch that does not fit becomes several entries, in the format of a split batch.
- While slow commands make proposals wait, those of the clients and scopes with the least backlog go first, and those older than the request timeout are dropped.
- A gateway at its lowest credit limit has 256 more, for one write a second of each client. We found the need on real processes: with everything else in place, the burst's retries took every credit of their gateway.
- A conflict test is dropped 100 ms after it was queued. Its reads wait for the entries instead.
- A snapshot is due after 2 s of execution.

We rejected a cost estimate by the state machine, which existing embedded ones do not have.

**What remains:** a committed command cannot be abandoned, so the first window always runs. It exceeds 10 s from about 40 ms a command on an idle cluster, and from less within 2 s of a high rate of cheap writes. The burst's own gateway answers `overloaded` to reads, and to most writes, for as long as the burst is retried. By reading: a lease holder's batch, of up to 1,024 commands, is not divided; one command of over 500 ms still counts as a hang; and slow queries have no time bound.

## Tests

`SlowExecutionTest` and `SlowCommandTest`, whose `writesResumeAfterAFirstWindowOfVerySlowCommands` is expected to fail. A simulated replica measures execution, and so has the new window, only if its cluster gives commands a duration. The campaign does not. In a trial with 1 to 5 ms on a tenth of 2,000 seeds, seed 924 missed the 10 s: its election began after 9.6 s, while a restarted replica fetched entries over a link with a round trip of 7 s. That is open. The planted bugs are `window-ignores-cost`, `burst-keeps-its-order`, `no-credit-reserve`, `replay-bounded-in-bytes`, `conflict-test-without-timeout` and `slice-restarts-batch`.

`tools/reproductions/clients/slow_command_burst.py` fails at e15b2a44. Now the first other write takes 5.8 s and the rest at most 0.4 s, without an election. `costly_write_burst.py` passes with both kinds. Each ran once on the final code.

## Cost

A burst on an idle cluster needs more commit round trips: the window is 256, 1,024, 3,072 and then about doubles. We did not measure the benchmark. No message or format changes.

## A smaller first window

A trial with 16 commands in place of 256 passed the expected failure, and was not kept. After 1,000 cheap writes the same burst still stopped all writes for over 10 s,
and `burstOfCheapCommandsNeedsOnlyAFewRoundTrips` failed. Any window that carries a high rate of cheap commands admits as many slow ones, since their cost is unknown before they commit.
