# LOSS-41: a nearly full feed deleted its unreadable first segment

**Found by.** A model, by reading the first fix of [OTHER-31](other-31-stale-feed-prefix.md). A developer of the feed's storage (a model) showed it in a test, not on real processes.

**Symptom.** The feed was within two segments of its size limit. Its first segment had a temporary read error, and no peer stored those records. They were gone after the error had ended.

**Cause.** Unreadable records become absent, and an absent prefix of a nearly full feed counted as expired. That deleted their detached file.

**Fix.** The rule does not apply while a detached segment precedes the first stored one.

**Cost.** None: the detached file is still deleted once the retention passes it.

**Test.** `FeedTest.nearlyFullFeedKeepsAnUnreadableFirstSegment`, with the planted bug `unreadable-prefix-expires`.
