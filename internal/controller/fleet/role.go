package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// errRoleChanged ends the work of a superuser's session on a cell that has a role of its own.
var errRoleChanged = authority.NewError(authority.ErrTryLater, "the cell's sessions have changed to a role without superuser")

// GetSessionDSN returns the DSN with which controllers and movers work in a cell.
func GetSessionDSN(record *authorityv1.Cell) domain.DSN {
	if record.GetRoleDsn() != "" {
		return domain.DSN(record.GetRoleDsn())
	}
	return domain.DSN(record.GetDsn())
}

// GetCellAccess returns the cell's DSN for a mover, whose every session compares the database's identity.
func (c *Connector) GetCellAccess(name string) *cellshiftv1.CellAccess {
	access := &cellshiftv1.CellAccess{Name: name}
	if record := c.store.Cells.Get(name); record != nil {
		access.Dsn = string(pg.AddExpectedCell(GetSessionDSN(record), domain.CellName(name), record.GetIdentity()))
	}
	return access
}

// openNewCell opens a session on the database of a `cell add`, and calls register with it and the cell's DSNs. For a superuser's
// dsn the session is one of the cell's role, which is dropped again if register fails and the database has no fence.
func (c *Connector) openNewCell(ctx context.Context, name string, dsn domain.DSN, register func(session, *authorityv1.Cell) error) (s session, err error) {
	admin, err := openSession(ctx, name, dsn)
	if err != nil {
		return session{}, err
	}
	s, record := admin, &authorityv1.Cell{Dsn: string(dsn)}
	if !cellrole.IsSuperuser(admin.Conn) {
		if err := checkFenceOwner(ctx, s); err != nil {
			return s, err
		}
		return s, register(s, record)
	}
	err = lockInstallation(ctx, admin, func() error {
		previous, err := c.findDatabaseRecord(ctx, admin, dsn)
		if err != nil {
			return err
		}
		roleDSN, err := cellrole.Install(ctx, admin.Conn, dsn, domain.DSN(previous.GetRoleDsn()))
		switch {
		case errors.Is(err, cellrole.ErrLoginRefused):
			return authority.NewError(authority.ErrInvalidState, "cell %s: %w", name, err)
		case err == nil:
			var roleSession session
			roleSession, err = openSession(ctx, name, roleDSN)
			if err == nil {
				s, record.RoleDsn = roleSession, string(roleDSN)
			}
		}
		if err == nil {
			err = register(s, record)
		}
		if err != nil {
			return errors.Join(err, cellrole.Uninstall(ctx, admin.Conn))
		}
		if previous != nil && previous.GetRoleDsn() == "" && record.GetRoleDsn() != "" {
			return endOtherSessions(ctx, admin)
		}
		return nil
	})
	if s.Conn != admin.Conn {
		pg.Close(admin.Conn)
	}
	return s, err
}

// checkFenceOwner fails if the database has a fence that the role of s cannot manage. Its DSN must then not replace a working one.
func checkFenceOwner(ctx context.Context, s session) error {
	var owner string
	var needsCellRole bool
	if err := s.QueryRow(ctx, `SELECT coalesce((SELECT relowner::regrole::text FROM pg_class
		WHERE relnamespace = to_regnamespace('cellshift') AND relname = 'ownership' AND NOT pg_has_role(relowner, 'USAGE')), ''),
		EXISTS (SELECT FROM pg_event_trigger JOIN pg_proc ON pg_proc.oid = evtfoid WHERE pronamespace = to_regnamespace('cellshift_admin'))`).Scan(&owner, &needsCellRole); err != nil {
		return fmt.Errorf("read the owner of cellshift.ownership: %w", err)
	}
	// Those event triggers run as the cell's role, also after REASSIGN OWNED.
	if needsCellRole && !cellrole.IsCellRole(s.Conn) {
		return authority.NewError(authority.ErrInvalidState,
			"cell %s was added with a superuser's DSN, and role %s is not a superuser: use a superuser's DSN, or run `cellshift cell remove` first", s.name, s.Config().User)
	}
	if owner != "" {
		return authority.NewError(authority.ErrInvalidState,
			"the fence of cell %s belongs to role %s, whose privileges role %s lacks: use the DSN of that role or of a superuser", s.name, owner, s.Config().User)
	}
	return nil
}

// findDatabaseRecord returns the record whose password a `cell add` of admin's database must keep, or nil. It fails unless the database can
// be the cell admin.name. The password is sent to every host of dsn, so another cell's record counts only if it has all of those hosts.
func (c *Connector) findDatabaseRecord(ctx context.Context, admin session, dsn domain.DSN) (*authorityv1.Cell, error) {
	if named, err := c.checkNewCellIdentity(ctx, admin); err != nil || named != nil {
		return named, err
	}
	address, err := readAddress(ctx, admin, dsn)
	if err != nil {
		return nil, err
	}
	for _, entry := range c.store.Cells.List() {
		registered := entry.Value.GetAddress()
		if registered.GetDatabase() == address.GetDatabase() &&
			!slices.ContainsFunc(address.GetHosts(), func(host string) bool { return !slices.Contains(registered.GetHosts(), host) }) {
			return entry.Value, nil
		}
	}
	return nil, nil
}

// installRole creates or repairs the role of a registered cell. admin is a superuser's session that holds the installation lock.
func (c *Connector) installRole(ctx context.Context, admin session) error {
	entry, err := c.store.Cells.Read(ctx, admin.name)
	if err != nil {
		return err
	}
	if entry.Revision == 0 || entry.Value.GetState() == authorityv1.CellState_CELL_STATE_REMOVING {
		return newCellNotFoundError(admin.name)
	}
	roleDSN, err := cellrole.Install(ctx, admin.Conn, domain.DSN(entry.Value.GetDsn()), domain.DSN(entry.Value.GetRoleDsn()))
	if err != nil || entry.Value.GetRoleDsn() != "" {
		return err
	}
	// The new DSN restarts the cell's monitor, which cancels ctx.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reconcileTimeout)
	defer cancel()
	_, err = c.store.Cells.Update(ctx, admin.name, func(record *authorityv1.Cell) error {
		if record.GetDsn() != entry.Value.GetDsn() {
			return errRoleChanged
		}
		record.RoleDsn = string(roleDSN)
		return nil
	})
	if err := errors.Join(err, c.store.Synchronize(ctx)); err != nil {
		return err
	}
	return endOtherSessions(ctx, admin)
}

// switchToCellRole gives a role to a cell that an earlier release has added.
// It returns nil or cellrole.ErrLoginRefused if s, which holds the installation lock, is the session in which to continue.
func (c *Connector) switchToCellRole(ctx context.Context, s session) error {
	if !s.needsRole() {
		return nil
	}
	if c.store.Cells.Get(s.name).GetRoleDsn() != "" {
		return errRoleChanged
	}
	if err := c.installRole(ctx, s); err != nil {
		return fmt.Errorf("the cell works as a superuser, whose privileges a table's owner can obtain: %w", err)
	}
	return errRoleChanged
}

func (s session) needsRole() bool {
	return cellrole.IsSuperuser(s.Conn) && !cellrole.IsCellRole(s.Conn)
}

// needsRoleRepair reports whether cause can mean that a cell's role has lost its password or a privilege.
func needsRoleRepair(record *authorityv1.Cell, cause error) bool {
	return record.GetRoleDsn() != "" && (cellrole.IsLoginError(cause) || pg.HasCode(cause, pgerrcode.InsufficientPrivilege))
}

// checkReplicationRole requests a repair if this primary refuses the replication role. A session's first check
// also does so if the cell's role has REPLICATION, as after an upgrade. A check that is not complete does not count as the first.
func (m *monitor) checkReplicationRole(ctx context.Context, s session, isFirstCheck bool) (isComplete bool, err error) {
	if !cellrole.IsCellRole(s.Conn) {
		return true, nil
	}
	if isNeeded, err := cellrole.NeedsReplicationRole(ctx, s.Conn, !isFirstCheck); err != nil || !isNeeded {
		return err == nil, err
	}
	select {
	case m.roleRepairs <- struct{}{}:
		return true, nil
	default: // A repair is running, or has just ended.
		return false, nil
	}
}

// repairRole undoes a failover, a restore or a statement that has changed the role of a registered cell.
func (c *Connector) repairRole(ctx context.Context, name string) error {
	return useSuperuser(ctx, name, c.store.Cells.Get(name), func(admin session) error {
		if err := checkCellDatabase(ctx, admin, c.store.Cells.Get(name)); err != nil {
			return err
		}
		return lockInstallation(ctx, admin, func() error { return c.installRole(ctx, admin) })
	})
}

// useSuperuser runs work in a session of record's own DSN, if that is a superuser's.
func useSuperuser(ctx context.Context, name string, record *authorityv1.Cell, work func(admin session) error) error {
	admin, err := openSession(ctx, name, domain.DSN(record.GetDsn()))
	if err != nil {
		return err
	}
	defer pg.Close(admin.Conn)
	if !cellrole.IsSuperuser(admin.Conn) {
		return nil
	}
	if err := checkNotOtherCell(ctx, admin, record); err != nil {
		return err
	}
	return work(admin)
}

// restoreRole makes the session DSN of record work, which can be older than the role, its password or its removal.
// It changes record, and does not store it.
func restoreRole(ctx context.Context, name string, record *authorityv1.Cell) error {
	if record.GetRoleDsn() != "" {
		s, err := openSession(ctx, name, GetSessionDSN(record))
		if err == nil {
			pg.Close(s.Conn)
		}
		if !cellrole.IsLoginError(err) {
			return err
		}
	}
	return useSuperuser(ctx, name, record, func(admin session) error {
		if isInstalled, err := hasFenceSchema(ctx, admin); err != nil || !isInstalled {
			record.RoleDsn = ""
			return err
		}
		roleDSN, err := cellrole.Install(ctx, admin.Conn, domain.DSN(record.GetDsn()), domain.DSN(record.GetRoleDsn()))
		if errors.Is(err, cellrole.ErrLoginRefused) && record.GetRoleDsn() == "" {
			return nil
		}
		record.RoleDsn = string(roleDSN)
		return err
	})
}

// endOtherSessions terminates the controllers' and movers' sessions that have the role of s.
func endOtherSessions(ctx context.Context, s session) error {
	_, err := s.Exec(ctx, `SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
		WHERE datname = current_database() AND usename = session_user AND application_name = 'cellshift' AND pid <> pg_backend_pid()`)
	if err != nil {
		return fmt.Errorf("end the other sessions of role %s: %w", s.Config().User, err)
	}
	return nil
}
