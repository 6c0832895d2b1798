# An unconfirmed `tenant create` made a second cell accept a chosen key

**Found by** an independent test. The sign-up cell accepted key 7 and hung. `tenant create 7 --cell cell-2` failed, but cell-2 then accepted the key too, and neither customer was routed.

**Cause.** The command, and the monitor, gave the claiming cell its `active` fence row before the other cells were searched. A key with a row skips the sign-up policy.

**Fix.** A cell gets the row of its own pending claim only if it has the root row already, or after the search of the other cells. That still precedes the route.

**Cost.** One more statement for each confirmation of new keys, on the controller's connection.

**Test.** `test/bugs/sign-ups/unconfirmed-create-opens-key-on-second-cell.sh`.
