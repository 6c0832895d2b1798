// Package router is a PostgreSQL proxy that sends each transaction to the cell that owns its tenant,
// over pooled connections, and hides cutovers from clients. docs/router.md describes the behaviour.
//
// # Requests and attempts
//
// One goroutine serves a client (session). It reads a request: the messages up to Sync, Flush or Query.
// An attempt translates the request for a backend, with the router's own statements among the client's,
// and buffers the responses. Each message that is sent has an expectation, which says whether its
// response is the client's. The parts of a session share one exchange, and call each other in this order:
//
//	translator      turns messages into a backend's, and answers BEGIN and SET cellshift.tenant itself
//	tenantSelector  decides which tenant a statement has
//	attacher        waits for a cutover, selects the cell, and takes a backend from the pool
//	readGuard       queues the statements with which the cell confirms its ownership
//	stateKeeper     records the session state that a transaction has left, and releases the backend
//
// If the cell refuses an attempt, runWithRetries rolls it back, releases the backend, restores its copy
// of the transaction, waits for a change of the route, and translates the same request again.
// request_state.go has the states of a transaction and of an attempt.
//
// # Invariants
//
// The cell decides. A route only selects the cell to ask, so a router that is paused or cut off loses time,
// and never serves old data. A statement that accesses a tenant's data runs in a transaction that has passed
// a guard since the request arrived, or that holds the tenant's admission lock, for which a seal waits.
// The fence's triggers check writes again. spec/guard.pml and spec/admission_lock.pml are the models.
//
// A request is repeated only if it certainly had no effect, and its client has seen none of its results
// (replayState). After anything since the client's last Sync can have committed, no error has a retryable code,
// and a session ends only with 08007 (selectClientError). The one exception repeats a transaction that has only read,
// and continues it if every result is equal (history).
//
// A waiting request holds no backend, so a cutover of one tenant cannot exhaust a pool. For that reason
// BEGIN and the statements after it that access no data are kept as a prelude, which rebuilds the
// transaction on any backend (progressState).
//
// A client sees only its own session state. Settings and prepared statements follow it to each backend.
// State that cannot follow pins the backend, and the session ends when its tenant moves. What a function
// can have left without the router's knowledge is found by the pool's hand-over, before another client runs.
package router
