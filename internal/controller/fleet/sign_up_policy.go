package fleet

import (
	"context"
	"fmt"
	"slices"
	"sync"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// getFirstCellName returns the oldest cell that is neither isolated nor being removed, or "". The cells of a restored backup are equally old.
func (r *Registrar) getFirstCellName() (firstName string) {
	var firstRevision int64
	for name, entry := range r.store.Cells.List() {
		if entry.Value.GetIsolated() || entry.Value.GetState() == authorityv1.CellState_CELL_STATE_REMOVING {
			continue
		}
		if firstName == "" || entry.CreateRevision < firstRevision || entry.CreateRevision == firstRevision && name < firstName {
			firstName, firstRevision = name, entry.CreateRevision
		}
	}
	return firstName
}

// setUpSignUps stores the policy of a new cell. If that closes it, the sign-up cells refuse its tenants' keys, and those of its shares, before `cell add` returns.
func (r *Registrar) setUpSignUps(ctx context.Context, s session, schema *tenancy.Schema) error {
	if err := r.demoteFormerFirstCell(ctx, s, schema); err != nil {
		return err
	}
	policy, err := r.saveSignUpPolicy(ctx, s, schema)
	if err != nil || r.store.Cells.Get(s.name).GetState() != authorityv1.CellState_CELL_STATE_ADDING {
		return err
	}
	if policy.IsSelected {
		return r.reconcileSignUps(ctx, s, schema)
	}
	if err := r.claimRootRows(ctx, s, schema); err != nil {
		return err
	}
	keys, _, err := fence.ReadSequenceKeys(ctx, s)
	if err == nil {
		_, err = r.restrictSignUpCells(ctx, s, schema, keys)
	}
	return err
}

// restrictSignUpCells does nothing if the cell of s is a sign-up cell. Otherwise each of those refuses the keys of its tenants, the numbers of keys and
// those of all future shares, and the cell of s refuses the keys that they have accepted until then. isAnyOpen is false during a change of the sign-up cell.
func (r *Registrar) restrictSignUpCells(ctx context.Context, s session, schema *tenancy.Schema, keys fence.SequenceKeys) (isAnyOpen bool, err error) {
	if schema.SignUpCells.Matches(s.name) {
		return false, nil
	}
	tenants := slices.DeleteFunc(slices.Clone(r.tenants.listClaims()), func(key domain.TenantKey) bool { return r.store.GetTenant(key).GetCell() != s.name })
	for _, name := range r.listSignUpCandidates(schema) {
		if isAnyOpen && len(schema.SignUpCells) == 0 {
			break
		}
		if err := r.cells.useCell(ctx, name, func(other session) error {
			otherSchema, err := r.installer.ensureInstalled(ctx, other)
			if err != nil {
				return err
			}
			if policy, err := r.saveSignUpPolicy(ctx, other, otherSchema); err != nil || !policy.IsSelected {
				return err
			}
			futureKeys, _, err := fence.ReadSequenceKeys(ctx, other)
			if err != nil {
				return err
			}
			isOpen, err := fence.ReserveSequenceKeys(ctx, other, keys, futureKeys)
			if err != nil {
				return err
			}
			isAnyOpen = isAnyOpen || isOpen
			if err := r.insertFenceRows(ctx, other, tenants); err != nil {
				return err
			}
			return r.claimRootRows(ctx, other, otherSchema)
		}); err != nil {
			return false, fmt.Errorf("reserve the keys of cell %s on the sign-up cell %s: %w", s.name, name, err)
		}
	}
	return isAnyOpen, r.insertFenceRows(ctx, s, r.tenants.listClaims())
}

// reconcileSignUps makes the cell of s accept the new keys that belong to it, after the other cells have stopped accepting them.
func (r *Registrar) reconcileSignUps(ctx context.Context, s session, schema *tenancy.Schema) error {
	policy, err := r.saveSignUpPolicy(ctx, s, schema)
	switch {
	case err != nil || policy.IsExclusive || policy.IsOpen && schema.SignUpCells.CanMatchSeveral():
		return err
	case policy.IsSelected:
		return r.openSignUps(ctx, s, schema)
	}
	// A migration has given the root's key a sequence if its numbers are not reserved. A cell that opens later reads them from the one that is open now.
	keys, areReserved, err := fence.ReadSequenceKeys(ctx, s)
	if err != nil || areReserved {
		return err
	}
	isAnyOpen, err := r.restrictSignUpCells(ctx, s, schema, keys)
	if err != nil {
		return err
	}
	if !isAnyOpen {
		return fmt.Errorf("cell %s refuses the tenant keys of its new sequence until a sign-up cell is open: see %s in the tenancy file", s.name, tenancy.SignUpCellsKey)
	}
	_, err = fence.ReserveSequenceKeys(ctx, s, keys)
	return err
}

// openSignUps makes the selected cell of s accept chosen keys. A cell is marked as selected before it
// reads the others' marks, so two cells that are selected one after the other cannot both open.
func (r *Registrar) openSignUps(ctx context.Context, s session, schema *tenancy.Schema) error {
	var otherNames []string
	for name := range r.cells.listDSNs() {
		if string(name) != s.name && !schema.SignUpCells.Matches(string(name)) {
			otherNames = append(otherNames, string(name))
		}
	}
	var mutex sync.Mutex
	var otherKeys []fence.SequenceKeys
	if err := forEach(ctx, otherNames, func(ctx context.Context, name string) error {
		keys, err := r.closeSignUps(ctx, name)
		mutex.Lock()
		defer mutex.Unlock()
		otherKeys = append(otherKeys, keys)
		return err
	}); err != nil {
		return fmt.Errorf("cell %s does not become the sign-up cell until the other cells refuse chosen tenant keys: %w", s.name, err)
	}
	if err := r.insertFenceRows(ctx, s, r.tenants.listClaims()); err != nil {
		return err
	}
	if _, err := fence.ReserveSequenceKeys(ctx, s, otherKeys...); err != nil {
		return err
	}
	return fence.OpenSignUps(ctx, s.Conn, !schema.SignUpCells.CanMatchSeveral())
}

// closeSignUps makes a cell that is not selected refuse chosen keys, claims those that it has accepted, and returns the numbers of its sequence.
func (r *Registrar) closeSignUps(ctx context.Context, name string) (keys fence.SequenceKeys, err error) {
	err = r.cells.useCell(ctx, name, func(s session) error {
		schema, err := r.installer.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		policy, err := r.saveSignUpPolicy(ctx, s, schema)
		if err != nil {
			return err
		}
		if policy.IsSelected {
			return fmt.Errorf("cell %s accepts them: name one cell under %s in the tenancy file", name, tenancy.SignUpCellsKey)
		}
		if keys, _, err = fence.ReadSequenceKeys(ctx, s); err != nil {
			return err
		}
		return r.claimRootRows(ctx, s, schema)
	})
	return keys, err
}

// listSignUpCandidates returns the ready cells that sign_up_cells matches. Without that key it returns the first cell, and
// then the other reachable ones, since a recovery of the authority can have changed their order.
func (r *Registrar) listSignUpCandidates(schema *tenancy.Schema) (names []string) {
	firstName, isDefault := r.getFirstCellName(), len(schema.SignUpCells) == 0
	for cellName := range r.cells.listDSNs() {
		if name := string(cellName); schema.SignUpCells.Matches(name) || isDefault && name == firstName {
			names = slices.Insert(names, 0, name)
		} else if isDefault && !r.cells.IsUnreachable(name) {
			names = append(names, name)
		}
	}
	return names
}

// saveSignUpPolicy returns the cell's policy, after it has stored that of the current tenancy file if it differs from that of schema.
func (r *Registrar) saveSignUpPolicy(ctx context.Context, s session, schema *tenancy.Schema) (fence.SignUpPolicy, error) {
	name := domain.CellName(s.name)
	policy, exists, err := fence.ReadSignUpPolicy(ctx, s)
	if err != nil || exists && policy == policy.SelectCell(name, schema.SignUpCells) {
		return policy, err
	}
	if !exists {
		policy = fence.SignUpPolicy{IsFirstCell: r.getFirstCellName() == s.name, IsOpen: true}
	}
	err = lockInstallation(ctx, s, func() error {
		config, err := r.installer.readTenancy(ctx)
		if err != nil {
			return err
		}
		return fence.SaveSignUpPolicy(ctx, s.Conn, policy.SelectCell(name, config.GetSignUpCells()))
	})
	if err != nil {
		return policy, err
	}
	policy, _, err = fence.ReadSignUpPolicy(ctx, s)
	return policy, err
}
