# HANG-367: writes that wait for a grant make a replica refuse other events' requests

**Fixed.** **Found by** an independent tester (a model), on nine processes.

**Symptom.** A grant's three witnesses are killed, and its event still gets 100 orders a second. From the first timeout on, the replica refused 48% of another event's requests as `overloaded`, and 91% at 1,000 orders a second. Without those orders it refused none.

**Cause.** `Gateway` counted any write's timeout as congestion, and `WorkLimit` fell to the recently completed work, or 32 KiB. The waiting writes filled that for 5 s each, and each refusal prolonged the congestion in `OverloadDetector`.
The same writes also gave the queue's age, counted as abandoned work, and made a proxying gateway change its proxy every 5 s.

**Fix.** `BlockedGrants` counts a grant as blocked once it has stayed open for 3 s while the leader does not reach the holder's start, and none of its writes was answered. A batch that waits for such a grant moves to an account of 256 KiB of work, about 2,700 orders. It still counts toward the memory bounds, and toward nothing else. The excess is refused at once as `LIMITED`, or by a proxy as `timeout`, which protocol 4 can carry.

| Option | Verdict, by reasoning |
|---|---|
| Only ignore their timeouts | The waiting writes would fill the memory bounds, and a real congestion's limit |
| Judge by the gateway's own link to the holder | A gateway that is cut from a working holder would limit a sale. The leader's heartbeat has the link that matters |
| Judge by missing answers alone | That is also true in an overload, whose timeouts must count |
| Start at the holder's failure | Every ordinary revocation would refuse a sale's writes. 3 s cover an election in its place, and end before the first timeout |
| Answer the excess with a plain `overloaded` | Built first. The Java client, and so a gateway, then limits all its requests to that replica, which would be the same bug one step later |
| Stop sending blocked writes | A wrong verdict would last. Now the first answer ends it, which a gateway with an old log needs |

**Cost.** While a grant is blocked, a gateway holds about 2,700 of its orders, and refuses the others. Otherwise a write costs one more volatile read.

**Tests.** `BlockedGrantTest`.

On nine processes, the tester's script had 0 of 2,991 requests refused, and 0 of 2,976 at 1,000 orders a second.
