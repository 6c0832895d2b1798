# The parts of a router session

**Problem.** `session` had 202 methods in 34 files, and any of them could read any field.

**Two steps.** First, state that needs nothing else got its own type: the client's connection, the handshake, the settings, the memory account, the COPY relay, the backend's writer and the waits between attempts.
That removed 43 methods. The rest all use the transaction, the round and the backend, so they share one `exchange`, and are divided by who may call whom.

| Type | Methods | Job | Calls |
|---|---|---|---|
| `session` | 17 | Requests, retries and replays | The parts below |
| `translator` | 34 | The client's messages | The four below |
| `tenantSelector` | 10 | What statements say about the tenant | `attacher`, `stateKeeper` |
| `attacher` | 22 | When and where a transaction starts | `stateKeeper` |
| `stateKeeper` | 20 | Session state, pins, and giving a backend up | |
| `readGuard` | 17 | The guards | |
| `exchange` | 24 | Sending, receiving and failing a statement | `responseReader` (17) |

A chain of embedded types was considered. It needs no change of a call, but the last type would still have every method. The fields of `exchange` remain writable by every part.

**Speed.** `go run ./bench/router -scenario instructions`, thousand instructions per query in three alternating runs. The second build also has the changes of router-light-load.md.
The counts include the router's timers, so they vary with the duration of a run.

| Protocol | Before (df1c2ca) | After (8fe64db) |
|---|---|---|
| Simple | 23.0, 22.1, 22.7 | 21.8, 22.7, 21.7 |
| Extended | 22.6, 21.8, 22.7 | 23.0, 22.5, 22.8 |
| Prepared | 20.2, 20.3, 19.6 | 21.0, 21.1, 20.1 |
| Prepared, five more | 20.3, 21.0, 20.3, 20.0, 19.8 | 22.0, 20.8, 19.8, 20.0, 20.9 |
