package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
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
func (c *Connector) readRegisteredIdentity(ctx context.Context, name string) (identity databaseIdentity, err error) {
	err = c.useCell(ctx, name, func(s session) (err error) {
		identity, err = readDatabaseIdentity(ctx, s)
		return err
	})
	return identity, err
}

// readUniqueIdentity fails if the database is registered under another name, or if it is
// a copy of cell s.name, whose registered database still accepts connections.
func (c *Connector) readUniqueIdentity(ctx context.Context, s session) (databaseIdentity, error) {
	identity, err := readDatabaseIdentity(ctx, s)
	if err != nil {
		return identity, err
	}
	for name, entry := range c.store.Cells.List() {
		if !identity.matchesCell(name, entry.Value.GetIdentity()) {
			continue
		}
		registered, err := c.readRegisteredIdentity(ctx, name)
		isSameID := registered.physicalID == identity.physicalID
		switch {
		case name == s.name && errors.Is(err, ErrUnreachable):
		case name == s.name && err != nil && s.needsRole(): // The check is repeated once the cell's role has been repaired.
		case err != nil:
			return identity, fmt.Errorf("compare the database with a cell of which it may be a copy: %w", err)
		case name == s.name && (!isSameID || registered.serverStartTime != identity.serverStartTime):
			return identity, authority.NewError(authority.ErrInvalidState,
				"this database is a copy of cell %s, whose registered database still accepts connections and may have newer writes: stop that one first", name)
		case name != s.name && isSameID && registered.serverStartTime == identity.serverStartTime:
			return identity, authority.NewError(authority.ErrInvalidState, "this database is already registered as cell %s", name)
		}
	}
	return identity, nil
}

// checkNewCellIdentity fails unless admin's database can be the cell admin.name, whose record it returns, or nil. It writes nothing.
// It must precede cellrole.Install, which changes the database's roles and sends a stored password to its servers.
func (c *Connector) checkNewCellIdentity(ctx context.Context, admin session) (*authorityv1.Cell, error) {
	if err := c.store.Synchronize(ctx); err != nil {
		return nil, err
	}
	identity, err := c.readUniqueIdentity(ctx, admin)
	if err != nil {
		return nil, err
	}
	record := c.store.Cells.Get(admin.name)
	if record != nil && !identity.matchesCell(admin.name, record.GetIdentity()) {
		return nil, newOtherDatabaseError(admin.name)
	}
	return record, nil
}

func newOtherDatabaseError(name string) error {
	return authority.NewError(authority.ErrInvalidState, "cell %s is already registered, with another database", name)
}

// pg_restore creates constraints after it has loaded the rows, publications after the triggers, and event triggers after all other definitions and grants.
const restoreProgressSQL = `SELECT to_regnamespace('cellshift') IS NULL OR to_regclass('cellshift.ownership_pkey') IS NOT NULL,
	EXISTS (SELECT FROM pg_publication WHERE pubname = $1), EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cellshift_sql_drop')`

// openCellSession is openSession for a registered cell. An address can lead to any database, so nothing is written before checkCellDatabase.
func (c *Connector) openCellSession(ctx context.Context, name string, dsn domain.DSN, adjustments ...func(*pgconn.Config)) (session, error) {
	s, err := openSession(ctx, name, dsn, adjustments...)
	if err != nil {
		return s, err
	}
	if err := checkCellDatabase(ctx, s, c.store.Cells.Get(name)); err != nil {
		pg.Close(s.Conn)
		return session{}, err
	}
	return s, nil
}

// checkCellDatabase returns ErrUnreachable unless s is a session on the complete database of record. A cell that is not ready has no saved identity.
func checkCellDatabase(ctx context.Context, s session, record *authorityv1.Cell) error {
	if record.GetState() != authorityv1.CellState_CELL_STATE_READY {
		return nil
	}
	identity, err := readDatabaseIdentity(ctx, s)
	if err != nil {
		return err
	}
	if identity.namesOtherCell(s.name) || !identity.matchesCell(s.name, record.GetIdentity()) {
		return newWrongDatabaseError(s.name, identity)
	}
	var hasConstraints, hasPublication, hasEventTriggers bool
	if err := s.QueryRow(ctx, restoreProgressSQL, fence.Publication).Scan(&hasConstraints, &hasPublication, &hasEventTriggers); err != nil {
		return fmt.Errorf("check schema cellshift: %w", err)
	}
	isPartial := !hasConstraints || !hasPublication && identity.physicalID != record.GetIdentity()
	// In any database but a restored dump, the installation replaces what is missing.
	if !isPartial && (!hasPublication || !hasEventTriggers && record.GetRoleDsn() != "") {
		if isPartial, err = fence.IsUnconfirmedDump(ctx, s.Conn, identity.physicalID != record.GetIdentity()); err != nil {
			return err
		}
	}
	if isPartial {
		return fmt.Errorf("cell %s is %w: its database is a partly restored dump; if the restore has ended, repeat `cellshift cell add`", s.name, ErrUnreachable)
	}
	return nil
}

// errCellReplaced means that the cell's name has been registered again, for another database, since its record was read.
var errCellReplaced = fmt.Errorf("the cell is %w: another database has been registered under its name", ErrUnreachable)

// checkNotOtherCell is checkCellDatabase for a record that can be older than the cell's removal, or than a new name of its database.
func checkNotOtherCell(ctx context.Context, s session, record *authorityv1.Cell) error {
	identity, err := readDatabaseIdentity(ctx, s)
	switch {
	case err != nil, identity.saved.Name == "", identity.matchesCell(s.name, record.GetIdentity()):
		return err
	case identity.namesOtherCell(s.name):
		return newWrongDatabaseError(s.name, identity)
	default:
		return errCellReplaced
	}
}

func (identity databaseIdentity) namesOtherCell(name string) bool {
	return identity.saved.Name != "" && identity.saved.Name != domain.CellName(name)
}

func newWrongDatabaseError(name string, identity databaseIdentity) error {
	return fmt.Errorf("cell %s is %w: its DSN leads to another database, with ID %s and the saved cell name %q", name, ErrUnreachable, identity.physicalID, identity.saved.Name)
}
