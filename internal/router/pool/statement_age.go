package pool

import "github.com/cellshift/cellshift/internal/schema/cellcode"

var schemaVersionStatement = NewInternalStatement("SELECT " + cellcode.SchemaVersionSQL)

// unchangedPeriod is a range of values of parseCount in which a backend has seen no DDL. An instance that was parsed in it means the same
// as any statement that was named in it, so clients that share the backend need not parse each other's statements again.
type unchangedPeriod struct {
	schemaVersion string
	start, end    uint64
}

// recordVersion takes a result of schemaVersionStatement, which was queued when parseCount was count.
func (u *unchangedPeriod) recordVersion(schemaVersion []byte, count uint64) {
	if u.schemaVersion != string(schemaVersion) {
		u.schemaVersion, u.start = string(schemaVersion), count
	}
	u.end = count
}

// needsSchemaVersion is true after any Parse of the router, except where the version proves nothing:
// a standby replays DDL late, and a cell without event triggers does not count it.
func (b *Backend) needsSchemaVersion() bool {
	return (b.unchanged.schemaVersion == "" || b.unchanged.end != parseCount.Load()) && !b.IsStandby && b.pool.catalog.getStamp().CodeVersion != cellcode.UnknownVersion
}

// CanUseInstance reports whether prepared can stand for statement, which has its name. An older instance can precede a
// migration, and then keeps the types of its parameters and the values of its enum constants.
func (b *Backend) CanUseInstance(prepared *Prepared, statement *Statement) bool {
	switch {
	case prepared.Source == statement:
		return true
	case prepared.IsExclusive || prepared.Signature == 0 || prepared.Signature != statement.Signature:
		return false
	default:
		return prepared.parseCount > statement.parseCount || prepared.parseCount > b.unchanged.start && statement.parseCount < b.unchanged.end
	}
}
