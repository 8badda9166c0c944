# HANG-38: a load above every replica's bandwidth causes elections

## Found by
The developer (a model) of the fix of [HANG-4](hang-4-leader-behind-slow-link.md), as its cost.

## Symptom
Two elections in every 40 s, without a fault. An independent tester (a model) saw four step-downs and write gaps of 31 to 59 s after a burst of 12 MB
on uplinks of 50 Mbit/s (`liveness/burst_causes_elections.py`, one run on overloaded cores). e15b2a44 had elections and gaps of 34 to 61 s there too.

## Cause
A leader cannot tell its own slow link from a load that no link carries, as nothing measures a follower's uplink before it leads.
The tester suspects that resends sustain the burst's backlog; that is not verified.

## Fix
Open. None was attempted, for lack of time. The rule stays, since without it one slow link stops writes for as long as it lasts.

## Test
`BacklogAttributionTest.loadAboveEveryUplinkCausesNoElection` is expected to fail: 2 elections in 25 s. No test has the burst.
