# WRONG-479: `--to-time` restored later sales after clocks stepped back

Found by an independent tester (a model), on real processes with a library that offsets each replica's wall clock. 0.1.0 has the same symptom.

## How it showed

The replicas' clocks were an hour slow for 12 s, and the writer's was right. A time just before that period restored all four of its sales, with exit code 0. It happened with and without a recovery.

## Cause

A checkpoint's time is the lower of the source's and the writer's clock. [WRONG-327](wrong-327-archive-future-wall-time.md)'s search also uses it as an upper bound. When it stepped back with the leader's clock, the last right entry seemed to be ahead, and the slow ones right.

## Fix

If the lower clock falls over 5 s behind the last checkpoint plus the monotonic time since, the writer stores that sum, but at most the higher clock.

Two options were rejected by reasoning:

- The median of the three at every checkpoint would follow a writer whose oscillator drifts ahead.
- A reader that compares neighboring checkpoints cannot tell a step back from the correction of fast clocks, and fails if the source steps some seconds before the leader.

## When the writer's clock steps back too

The checkpoints then step back, and the search took that for a correction of fast clocks: the last right entry seemed to be ahead of the archive. But that entry's own checkpoint had agreed with it.
`TimeSearch` now tells an entry that a checkpoint contradicted from one after which all clocks stepped:

| Evidence | Result |
|---|---|
| The clocks later step forward by as much, as log time shows | Log time dates the entries between the steps, so the index is exact |
| The old and the new clock give different indexes, and the step is next to the time or not yet over | A refusal that names the index |

| Option | Result |
|---|---|
| The writer never lets a checkpoint step back | After all clocks were a year ahead for two sales, the checkpoints would stay there. Rejected by reasoning |
| Refuse whenever a checkpoint that agreed is followed by a lower one | Built. It refused the time just before all clocks jumped a year ahead, which `timesBeforeAndAfterAWrongLeaderClockAreExact` showed. An entry that jumped ahead of log time is now exempt |
| Link the headers of all steps, and refuse every time that the clocks showed twice | It needs a field in each header, and covers only as long a period as the step. All later times are off by the same amount. Not built at first; see below |

## A time between the last entry and the step

A [review](review-of-the-last-losses-and-replaced-tests.md) showed that one more case could be refused. If the time lies after the last entry before the step, no entry marks its first occurrence. The search went straight to the second: index 27 instead of 13, after a step of 100 s.

The writer now compares each entry's wall time with its predecessor's plus the log time between them. A shortfall of over 5 s is a `ClockStep`, which every later header repeats. A time within a step's range is refused if the search ends after the step, unless a checkpoint contradicted the former clock.

| Option | Result |
|---|---|
| Only the reader looks back | It must scan as far back as the longest idle period, which it does not know |
| Take the steps from the checkpoints | It misses a step while the writer is down. Clocks that were a year ahead in an idle minute would refuse a year of times |
| Link the headers of the steps | A pruned or damaged segment ends the chain |
| **A list in each header, from the entries** | Chosen. It costs 4 bytes, and 24 for each step. Beyond 32 steps the two nearest merge, which only refuses more |

An independent tester (a model) then put the time into an outage of all replicas, which log time omits, and got 60 seats instead of 8. So the writer records a step between two checkpoints too, whose range ends by its monotonic clock. That refused a time which the search had dated exactly after a step that was undone (`timesWhileAllClocksWereBrieflySlowAreExact`), so such a search is exempt. `timeInAnOutageBeforeAStepIsRefused` tests it.

Archive format 2 was unreleased, so it changed in place.

## Segments of 0.1.0

They list no steps, so a time in an idle period before a step restored the sales up to its second occurrence. Their entries have what the writer uses, so `ClockStepScan` now applies its rule when the archive starts with such a segment.

| Option | Result |
|---|---|
| Read every entry up to the result | Reads the whole retention for each restore. Rejected by reasoning |
| Bisect on the difference of wall time and log time | An outage or a step forward hides a step back. Rejected by reasoning |
| The new writer scans once, and lists the steps | An archive that no new writer has opened stays wrong. Rejected by reasoning |
| **Go backward in doubling strides** | Chosen. A stride is skipped if its highest wall time plus its log time is before the time, as no step in it can then contain that |

**Cost.** A whole search in 1,000 segments reads fewer than 200 objects. After an entry from a clock that was far ahead, it reads every later segment. A step beside an unreadable segment goes unnoticed, as before.

`timeBeforeAStepInSegmentsOfFormat1IsRefused` returned an index before. It removes the fields of format 2 from a new archive; no archive of 0.1.0 with a step was written.

## What remains, and why no fix is possible

If all clocks step back and stay wrong for as long as the step, a time that only the new clock showed goes by that clock, and can restore later sales. The review agrees. No clock of the archive shows a time at which the replicas and the writer were all down, so that is such a time too.
A run in which all clocks were fast from the start, and are then corrected, writes the same archive, and there the new clock is right. Log time and the writer's monotonic clock show the step, but not which side of it is true. Refusing every later time would end `--to-time` at the first correction.

In segments of 0.1.0, a step of the replicas' clocks is enough for that, as their checkpoints followed the lower clock. Nothing in them shows which clock was right, or which times passed in an outage.
If both clocks of the checkpoints were fast and only one is corrected, the checkpoints stay fast until the other is, and times in that period are refused.

## Tests

In `TimeSearchTest`: `timesAreExactIfAClockOfTheCheckpointsStepsBackWithTheLeaders` for the writer's rule. `timeBeforeAllClocksStepBackRestoresNoLaterEntry` was the expected failure, and `timesWhileAllClocksWereBrieflySlowAreExact` and `timeBeforeAllClocksStepBackForGoodIsExactOrRefused` cover the two rows.
`timeJustBeforeAllClocksStepBackForGoodIsExactOrRefused` was expected to fail until the list of steps. `timeInAnIdlePeriodBeforeAStepIsRefusedAcrossWriterRestarts` and `everyStepBeyondTheMaximumCountStillRefusesItsTime` cover the list.

`timeLongAfterAllClocksStepBackRestoresNoLaterEntry` shows what remains, and is expected to fail.
