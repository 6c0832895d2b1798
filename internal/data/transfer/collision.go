package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
)

// errOutdatedCopy is a collision that ends when another move has applied its changes.
var errOutdatedCopy = errors.New("transient collision")

// ErrClaimedKey is a collision with a parent key of another move from the same source. That move releases
// the key of a deleted parent only once its copy is complete and no row names the key, so the error need not end.
var ErrClaimedKey = errors.New("collision with a parent key of another move")

// collisionError is an ErrUnmovable that is caused by a row of the target.
type collisionError struct {
	error
	tableName string
	// isParentKey is true if the cause can be a claim instead of a row.
	isParentKey bool
	// ownerSQL is an expression, on the target, for that row's tenant.
	ownerSQL string
}

func (err *collisionError) Unwrap() error { return err.error }

// IsCollision reports whether the target has a row of its own with a key or a unique value of a copied row.
func IsCollision(err error) bool {
	_, isCollision := errors.AsType[*collisionError](err)
	return isCollision
}

// classifyCollision returns err, or a BlockedError or ErrClaimedKey if the colliding row is the copy of another tenant of the source.
// The source's constraints exclude a collision of those two, so that row is outdated, and its own move will remove it.
func (applier *Applier) classifyCollision(ctx context.Context, err error) error {
	collision, isCollision := errors.AsType[*collisionError](err)
	if !isCollision {
		return err
	}
	var owner domain.TenantKey
	var others []domain.TenantKey
	if queryErr := applier.useConnections(ctx, func(source, target *pgx.Conn) (err error) {
		if others, err = fence.ListCoReplicatedTenants(ctx, source, target, applier.Lease.Tenant); err != nil || len(others) == 0 {
			return err
		}
		return target.QueryRow(ctx, "SELECT coalesce("+collision.ownerSQL+", '')", pgx.QueryExecModeExec).Scan(&owner)
	}); queryErr != nil {
		return fmt.Errorf("find the tenant of a colliding row: %w", queryErr)
	}
	if collision.isParentKey && len(others) > 0 && (owner == "" || owner == applier.Lease.Tenant) {
		// Another move can have released the key since the collision. The cause is not wrapped, because it is an ErrUnmovable.
		return fmt.Errorf("%w, or of no tenant: %s", ErrClaimedKey, err.Error())
	}
	if !slices.Contains(others, owner) {
		return err
	}
	if collision.isParentKey {
		return &BlockedError{Cause: fmt.Errorf("%w: a row of %s has passed to this tenant from tenant %q, whose move still holds its key: "+
			"that tenant's copy must be complete and current, and none of its rows may name the key; resume its move if it is paused, or abort or purge it", ErrClaimedKey, collision.tableName, owner)}
	}
	return &BlockedError{Cause: fmt.Errorf("%w: a row or a unique value has passed to this tenant from tenant %q, whose copy on the target is outdated in %s: "+
		"that tenant's replication must catch up; resume its move if it is paused, or abort or purge it", errOutdatedCopy, owner, collision.tableName)}
}
