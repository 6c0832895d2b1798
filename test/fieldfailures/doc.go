// Package fieldfailures restates failures that users of other replication and migration
// tools have reported, and schemas that real applications have, as end-to-end tests.
//
// Expected rows are literals, or the source's retained rows read with plain SQL. Unless a
// test expects a repair, it also requires that verification found no difference, since
// a repair would hide a lost change.
package fieldfailures
