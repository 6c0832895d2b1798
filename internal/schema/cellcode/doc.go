// Package cellcode analyzes what the functions, views and policies of a cell can do to a session, and reads the cell's types.
//
// An analysis reads several catalogs in full, which a cell cannot afford for each of hundreds of routers. So the coordinator
// makes one for each code version, which the fence's event triggers advance in the transaction of a migration, and stores
// it in the cell. A router fetches that copy with ReadState when the coordinator reports a change, or periodically while it is cut off.
package cellcode
