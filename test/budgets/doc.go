// Package budgets asserts what a routed request costs a cell, in counts that do not depend on the machine's load.
//
// A proxy records all that a real router sends to a cell. That gives the statements of each request. The recording is
// then sent again to the same server under callgrind, which gives the backend's instructions, its scans of the catalogs
// and its reads of the lock table. The router cannot use that server itself, because its logins would time out.
package budgets
