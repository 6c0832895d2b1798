# An unassigned custom setting turned from NULL to an empty string

**Found by** the independent check of the documented limits. After another client's `SET LOCAL`, a row security policy hid every row from a client that had never assigned the setting.

**Cause.** Any assignment defines the name until the server's process ends, and no reset removes it.

**Fix.** The router collects the names that the cell's code or a statement reads with `missing_ok`, outside `NULLIF(..., '')` and `COALESCE(..., '')`. Before a hand-over it asks the backend which of them exist,
and so learns which ones the previous client has assigned. If the new client has never assigned one of them, it gets a new server process, which takes the old one's place in the pool.

| Rejected, not built | Reason |
|---|---|
| A new process for every custom name | Applications that follow the documents' `NULLIF` would pay for nothing. |
| Finding assignments in the text | It misses functions, `SET` clauses and computed names. |
| Closing the backend and asking the pool again | The next idle one has the name too, so one request could close them all. |

**Cost,** not measured, and only with such names: a round trip for each hand-over, and a login when a backend passes to a client that is not known to have assigned them. That includes a new client's first hand-over.

**The first read.** A name that no code of the cell reads is unknown before the router's first statement that reads it, so a client that already held its backend saw `''`. Each backend now records the names that statements assign in their text.
A read of one that only other clients have assigned is repeated on a new process. If its transaction has returned results, it fails with 40001, and the retry gets a new process.

**Not fixed.** That 40001: the transaction's snapshot and locks cannot pass to another process, and rewriting the call to `NULLIF` would hide a `''` that a function has assigned.
A first read still sees `''` if a function or a parameter named the assignment, or if the session is pinned. So does any read whose name is a parameter.

**Tests.** `sessions/unassigned-setting-depends-on-other-client`, `TestUnassignedSettingIsNullAfterAHandOver`, `TestFirstReadOfAnUnassignedSettingOnAnInheritedBackend`, `TestClientsThatAssignASettingShareABackend`; open: `sessions/first-read-of-unassigned-setting-depends-on-other-client`.
