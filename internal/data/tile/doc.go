// Package tile loads a table whose random indexes exceed the target's memory.
//
// In the source's order, each row costs such an index a page read, a page write and often a page image in the WAL. Sorting the rows
// by one index would help only that index, and make the ascending indexes and the heap random. Instead:
//
//   - Each random index is divided into slices, by quantiles of its keys, so that one slice of each fits in the cache with the others.
//   - A tile is the rows that lie in one slice of each. It keeps the source's order, so it sweeps the ascending indexes once.
//   - A segment is as many consecutive pages of the source as fit in a spill. It is extracted once, and loaded tile by tile.
//
// The tiles affect only the cost of a load, never its result. So keys are compared by their bytes in the COPY stream, which
// approximates the order of any type and collation. journal/tiled-load.md has the measurements.
package tile
