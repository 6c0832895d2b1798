// Package copier runs the bulk copy of a move under its throttle, beside the rounds that apply the tenant's changes.
//
// The chunk.Tracker chooses each task: a key range, several small tables, or a segment of a table that is
// scanned in physical order. A task reads under a short snapshot of its own, and commits its record with its rows,
// so a crash repeats only the tasks in flight. Nothing waits for a round, and a round waits for no task.
//
// Instead, each round asks the tracker about its changed keys, once its snapshot is open:
//
//   - It drops a key whose row a later task will read, since that task's snapshot contains the change.
//   - It defers a key whose row a task in flight may commit in an older version.
//   - It applies the others.
//
// The key decides that for a key range. Package heapscan has the rules for page ranges, between which rows move.
package copier
