# HANG-9: a candidate with a slow disk abandoned its own elections

## Found by
An independent tester of consensus (a model).

## Symptom
With fsyncs of 1.95 s on the best candidate, writes stopped for 11 s.

## Cause
Its timeout ran while its own vote awaited the fsync, and each new term restarted the others' waits.

## Fix
The timeout starts when the vote is durable. A replica whose writes take 100 ms longer than twice those of `e` others yields the election. There was no other attempt.

## Cost
If the others fail to elect one of them, it campaigns only after 3 s.

## Test
`SlowCandidateTest`: gaps of 6.2 to 10.2 s before the fix, and under 3 s after it.

## Rerun
The script passes: 1.1 to 1.5 s in 8 trials.
