// Package domain defines the identifier types that every role shares.
package domain

// TenantKey is a tenant's root key, in the text form that PostgreSQL prints.
type TenantKey string

// CellName identifies a registered cell.
type CellName string

// Epoch counts a tenant's owners. It starts at 1, and each committed cutover increments it.
type Epoch int64

// Attempt numbers a tenant's cutover attempts. It never repeats or decreases, even across moves.
type Attempt int64

// Generation orders the work leases of a tenant. A cell rejects every generation
// below the highest that it has seen.
type Generation int64

// DSN is a PostgreSQL connection string. It can contain a password, so fmt and slog
// print a placeholder; convert it to string to connect.
type DSN string

// String implements fmt.Stringer without revealing the DSN.
func (DSN) String() string { return "[redacted DSN]" }

// RoleName is the name of a PostgreSQL role, without quoting.
type RoleName string
