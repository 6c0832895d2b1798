// Package spill sorts more records than fit in memory, in a temporary file of the mover.
//
// The file has no name, so the end of the process deletes it. It holds tenant data, so each block is encrypted and
// authenticated with AES-256-GCM under a random key that exists only in memory. Nothing in a spill is durable:
// its user must be able to compute the records again.
//
// Writers sort their records in memory and append them as runs. A Reader merges all runs in one pass, with one block of each in memory.
package spill
