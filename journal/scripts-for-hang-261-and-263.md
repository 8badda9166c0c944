# Scripts for HANG-261 and HANG-263

Both rows had one campaign seed as their test, and the first change of the schedule (WRONG-322's fix) made HANG-263's pass. `LateElectionTest` scripts them. Both stay open.

| Row | Script, on the code of 0.1.0 | Its control |
|---|---|---|
| HANG-261 | `tokyo-2` wins while its round trips grow to 2 s, and steps down 2 s later. Its successor needs a follower that lacks 2.4 MB at 4 Mbit/s. Writes resume after 12.9 s | 5.7 s if `tokyo-2` is killed instead |
| HANG-263 | The election waits 4.7 s for a restarted gateway, whose queued writes then fill its uplink. A write that follows the election is answered 12.0 s after the failure | 0.9 s without the restart |

The seeds had small limits in place of the slow links. Scripts with small backlog limits alone did not reach 10 s: the gateway refused the excess, and a new write took about 1 s.

One wrong guess: HANG-261's time is not all the lost leadership. With the same delays and a slow replica that does not win, the script takes 10.7 s, against 5.7 s beside a dead one. Why the catch-up is slower then was not traced.
