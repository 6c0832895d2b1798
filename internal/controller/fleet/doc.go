// Package fleet is the controller's access to the cells. It keeps what each cell enforces in agreement with the authority's routes.
//
// # Parts
//
// Each part of [Fleet] uses only those before it:
//
//   - [TenantIndex] has the subsets of the tenants that loops read.
//   - [Connector] opens sessions.
//   - [Installer] installs the fence, and follows migrations and the tenancy file.
//   - [Reconciler] brings a cell's fence rows up to the routes.
//   - [Registrar] gives new tenants a route, and confirms a restarted server.
//   - [Recovery] finishes the cutovers that a mover has left, and handles lost copies.
//   - [Inspector] reads sizes and waits, and changes nothing.
//   - [Admin] runs the operator's commands that change the set of cells or their rules.
//
// The coordinator also runs one monitor per cell. Its fast loop does what a tenant or the source's disk waits for.
// Its slow loop runs the table of periodic tasks in tasks.go, which can wait for an application's locks.
//
// # Invariants
//
// Any controller can run any of it, at any time and with any delay, because a paused controller cannot know that it has been replaced.
// So each change to a cell is a compare-and-swap whose expected values come from a linearizable read of the authority.
// The mirror, which can be stale, only selects what to look at.
//
// No task becomes more frequent because a cell is slow: the interval of a task grows with its duration.
package fleet
