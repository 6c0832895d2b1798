# A dead router delays a cutover again and again

**Found by** a review that ran `TestRoutersShareTheConnectionsOfACell` under random pauses with the race detector. The move stayed ready for three minutes: six login checks in a row ended with `a later login check has replaced this one`.

**Cause.** A check waits 4 s for a dead router, and then unregisters it. If the controller misses a probe in that time, the mover also sends the request to another one, whose check replaces the first.
The first then failed, and the mover took that response and cancelled the second. So the router stayed registered.

**Fix.** A check that another one of the same lease has replaced waits for that one's results. They are newer, so it checks no less. A check that is not replaced costs the same as before.

**Test.** `TestRepeatedLoginCheckUnregistersADeadRouter`.
