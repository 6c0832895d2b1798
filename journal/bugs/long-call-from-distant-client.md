# A call of over 10 s failed from a distant client

**Found by** an independent test. With a round trip of 250 ms, `move plan` failed after 10 s although every controller was ready.

**Cause.** The probes of a silent controller had a fixed timeout of 150 ms.

**Fix.** The timeout is at least four times the shortest round trip that the client has measured, up to 3 s. A mean would rise with a slow controller, and delay the failover from it. Until there is a measurement, a probe continues after its timeout.

**Cost.** A distant client's first call can still go to several controllers. A client whose round trip rises later keeps its short timeout.

**Test.** `TestLongCallSucceedsFromADistantClient`.
