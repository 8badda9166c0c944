# WRONG-28: a queued change undoes a later one

Open. Found by an independent tester of the fixes of operators' changes (a model). It is a regression of the fix of WRONG-7.

With 8 callers announcing sales, a pin undid one that was submitted 600 ms later, in 8 of 8 rounds, and in none at e15b2a44.

By reading, a request for a ticket waits in the `Administrator`'s queue, and is dated when it leaves it. `ControlRequests` accepts the third slow attempt without subtracting that wait.
The suggested fix is to date the ticket at its arrival. None has been tried, and only `tools/reproductions/changes/queued_ticket_undoes_later_change.py` shows it.
