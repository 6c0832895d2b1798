// Package heapscan copies and verifies a large table in physical order, so that each of the two reads a source page once.
// A range of a random key, or of a table below a parent rule, instead reads much of the table. spec/scan.pml models the protocol.
//
// # Copy
//
// A Copy divides the table's heaps into page ranges. A range is pending, part of an open Segment, or copied. Each is
// read under a short snapshot of its own, so an update can move a row from one range to another: the scan can miss
// the row, or read it twice. The fence logs the key of every such row, and a round asks Copy.ClassifyKeys what to do with it:
//
//  1. If an uncommitted Load has admitted the key, the round defers it, since it could not delete that row.
//  2. Otherwise the round claims the key in every open segment, whose snapshot may precede the change. Those omit its row.
//  3. If the row is now in a pending range, and the target lacks the key, the round drops it. That range's snapshot will contain the change.
//  4. It applies every other key.
//
// So a row on the target is current, or its key is still in the log. A range can therefore omit any row that the target has. It
// looks its keys up there if that is likely: after a restart, and near ranges that had such rows. A row that it has
// not looked up fails the unique index, and is resolved as any conflict of a transfer is.
//
// A range's record commits with its rows, and names the heap by its file node. A rewrite thus makes all of that heap pending again.
//
// # Sweep
//
// After the copy, a Sweep reads the hash and the position of each of the tenant's rows on both cells. It uses nothing that
// the copy has extracted or recorded. The two streams are in nearly the same order, so equal hashes cancel within a small window.
// A row that is left over is compared by its key, under the snapshots of a round.
//
// The reads need no common snapshot. A row that changes after one of them, or that escapes one by moving, is
// written and read back by a round. Any other row is the same at all times, and is seen on each cell that has it.
package heapscan
