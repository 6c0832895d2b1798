// Package global keeps the global tables writable on their home cell, and replicates them to every other cell.
//
// A trigger on the home logs the key of each changed row in cellshift.global_change. For each replica, a mover reads
// the new entries and the current rows in one snapshot of the home, and writes them in one transaction, together with
// that snapshot and a checksum of the entries. A replica is therefore always equal to the home at some instant.
//
// The checksum detects every gap: a pruned log, a failover that has lost commits, a restored cell. The replica then
// compares whole tables. It does the same for a table that is new, or that DDL has changed.
//
// The controllers call Install, FindConflicts and Monitor, and read no row's values. A mover calls Replicate, and wraps a cutover in a Barrier.
package global
