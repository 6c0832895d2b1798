# Another client's function made a setting `''` instead of NULL

**Cause.** A hand-over checks the custom settings that code or an earlier statement reads. For a first read, the router knew only the names that other clients had assigned in their own text.

**Fix.** A backend also records the names that a called function, a trigger or a parameter can have assigned. They are only candidates: counting them as the client's own would disable the exact check of later hand-overs for it.
A first read of another client's candidate is repeated on a new connection, or gets 40001 in a transaction that has returned results. No query is added.

**Not built.** That 40001 (`sessions/first-read-of-unassigned-setting-depends-on-other-client`) ends only if a backend with any assigned custom setting never changes clients.
An application that runs `SET LOCAL` in each transaction would then need a server connection for each client.

**Still open.** A local assignment whose name comes from a row or from a function's `SET` clause, and a first read by a client whose own call had the name as a candidate without assigning it.

**Test.** `TestFirstReadOfSettingIgnoresOtherClientsIndirectAssignment`.
