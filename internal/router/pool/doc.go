// Package pool owns a router's connections to cells: a pool per server and role, the leases that keep
// clients apart, the choice of the primary, and the barriers that make reads from a standby consistent.
//
// A Manager has a Group for each cell and role, a Group has a Server for each host, and each Server has a Pool.
// The pools of all roles on one server share a host, which has the router's share of connections and the mutex of those pools.
//
// # Invariants
//
//   - A Backend is either idle in its pool or has one holder, and only the holder uses its connection.
//   - A Client has a lease on at most one backend, so no older state of its own can reappear.
//   - A statement of one client never follows another's without a hand-over. The hand-over's reset is unconditional. The summary of the
//     cell's code only selects the checks that return a backend to its previous client, so a wrong summary can lose state, and the client's
//     statement is skipped if the hand-over fails.
//   - A backend that can hold unrecorded state is recalled by its client before the pool closes it, or the client is told of the loss.
//   - A host's backends, probes and dials exceed its share only after the share has fallen, until enough are released.
//   - No request waits for ever while the limits and the share have room: a backend that is not released becomes blocked, and blocked backends make the pool grow.
//   - A slow server makes no work more frequent. It lengthens the time until a backend counts as blocked, and nearly stops the growth for a queue that moves.
//   - No network operation runs under a host's mutex.
package pool
