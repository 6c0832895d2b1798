package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
)

const identitySQL = `SELECT (pg_control_system()).system_identifier || '/' || oid, extract(epoch FROM pg_postmaster_start_time())::text
	FROM pg_database WHERE datname = current_database()`

// databaseIdentity tells a cell's database from its copies and from other databases.
type databaseIdentity struct {
	// physicalID is shared by physical copies, and changed by pg_upgrade and pg_restore. It becomes the ID of a new cell.
	physicalID      string
	serverStartTime string
	saved           fence.CellIdentity
}

func readDatabaseIdentity(ctx context.Context, s session) (identity databaseIdentity, err error) {
	if err := s.QueryRow(ctx, identitySQL).Scan(&identity.physicalID, &identity.serverStartTime); err != nil {
		return identity, fmt.Errorf("read the database's identity: %w", err)
	}
	identity.saved, err = fence.ReadCellIdentity(ctx, s.Conn)
	return identity, err
}

// matchesCell reports whether the database is that of the cell with name and cellID, or a copy of it.
func (identity databaseIdentity) matchesCell(name, cellID string) bool {
	return identity.physicalID == cellID || identity.saved == fence.CellIdentity{Name: domain.CellName(name), ID: cellID}
}

// readRegisteredIdentity reads the identity of the database behind the cell's stored DSN.
func (f *Fleet) readRegisteredIdentity(ctx context.Context, name string) (identity databaseIdentity, err error) {
	err = f.useCell(ctx, name, func(s session) (err error) {
		identity, err = readDatabaseIdentity(ctx, s)
		return err
	})
	return identity, err
}

// readUniqueIdentity fails if the database is registered under another name, or if it is
// a restored dump of cell s.name, whose registered database still accepts connections.
func (f *Fleet) readUniqueIdentity(ctx context.Context, s session) (databaseIdentity, error) {
	identity, err := readDatabaseIdentity(ctx, s)
	if err != nil {
		return identity, err
	}
	for name, entry := range f.store.Cells.List() {
		if !identity.matchesCell(name, entry.Value.GetIdentity()) {
			continue
		}
		registered, err := f.readRegisteredIdentity(ctx, name)
		isSameID := registered.physicalID == identity.physicalID
		switch {
		case name == s.name && errors.Is(err, ErrUnreachable):
		case err != nil:
			return identity, fmt.Errorf("compare the database with a cell of which it may be a copy: %w", err)
		case name == s.name && !isSameID:
			return identity, authority.NewError(authority.ErrInvalidState,
				"this database is a copy of cell %s, whose registered database still accepts connections and may have newer writes: stop that one first", name)
		case name != s.name && isSameID && registered.serverStartTime == identity.serverStartTime:
			return identity, authority.NewError(authority.ErrInvalidState, "this database is already registered as cell %s", name)
		}
	}
	return identity, nil
}
