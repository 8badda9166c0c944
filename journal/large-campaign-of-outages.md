# A large campaign of outages

**Question.** Do writes resume within 10 s in 50,000 new seeds of the [repaired profile `outages`](campaign-profile-outages.md), and do 10,000 of `rollbacks` lose nothing, on one commit with the changed waits before an election?
A core runs about two seeds a second, so that is over eight core-hours, and needs a machine of 32 cores.
