# Pacing

## Problem
At 40,000 operations a second the nine replicas used 9.8 cores. Each of the 27 busy threads woke
1,400 to 4,000 times a second, and on the test machine a wake-up costs 50 µs before any work is done.
The design said "batch whatever has queued, never on a timer", which gives batches of two or three.

## Decision
Keep a minimum interval between batches wherever a delay is cheap. docs/architecture.md has the rules.
