# A router ignored a primary that was restored to an earlier timeline

**Found by** a review.

**Symptom.** After a failover and a restore on the first host, the router kept dialling the second host until it was restarted.

**Cause.** The router followed only a later timeline.

**Fix.** It also follows another primary if its own no longer answers as one, and a controller has confirmed the other. The confirmation alone is not enough, because a deposed primary that keeps running stays confirmed. So the router remembers the start time of a server that it has seen beside its primary, and never follows that run.

**Cost.** Two queries for each probe of the role, only while a second primary is undecided.

**Tests.** `test/bugs/recovery/router-ignores-primary-with-reused-timeline.sh`, and `TestRouterNeverReturnsToDeposedPrimary` for the limit of the rule.
