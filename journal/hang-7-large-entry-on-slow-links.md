# HANG-7: one large entry on slow links caused a series of elections

## Found by
An independent tester of limits (a model).

## Symptom
At 50 Mbit/s, a `CreateEvent` of 1.8 MB raised the term by 14, and stopped writes for 20 s or more.

## Cause
The leader's appends waited behind the entry, so both sides saw silence. A catch-up had the same mistake, and requested such an entry again while it was arriving.

## Fix
The transport reports a message that is still arriving. A follower counts that as its leader's message and replies, and a catch-up counts it as progress.
Entries in transit keep the leader from stepping down for a stalled commit. A gateway's resend timeout grows by 1 ms for each kB.

## Attempts
Without the last rule, the gateway resent the command through a proxy, and the second entry doubled the pause.

## Cost
Writes still pause while the leader sends eight copies. Below about 25 Mbit/s that takes over 5 s, and by reasoning the [backlog rule](hang-4-leader-behind-slow-link.md) then replaces the leader. Sending to a quorum first was not built.

## Test
`LargeEntryTest`, and `TransportTest.reportsAMessageThatArrivesSlowly`.

## Rerun
The script passes: no new term, no unknown outcome for the other client, and a pause of 3.0 s.
