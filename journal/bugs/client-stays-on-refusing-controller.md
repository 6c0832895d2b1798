# Clients stayed on a controller that refused their token

**Found by** an independent test. While tokens were replaced, movers and routers stayed on the one controller that answered 401. Moves stopped, and new tenants had no route.

**Cause.** The client preferred any endpoint that answered with another status than 503.

**Fix.** 401 and 403 send the call to the next endpoint. The caller gets the refusal only if no endpoint serves the call.

**Cost.** A call with a wrong token goes to every controller, and takes 2 s if one of them hangs or has no quorum.

**Test.** `TestCallPassesControllersThatRefuseItsToken`, `TestRefusedTokenIsReportedIfNoControllerAcceptsIt`.

**A regression of the first fix,** found by an independent test. With one paused controller, a call with a wrong token never returned: it was repeated on the refusing ones, whose probes kept it alive. Each of them now gets it once. The test is `TestRefusedTokenIsReportedBesideAPausedController`.
