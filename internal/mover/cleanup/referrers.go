package cleanup

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/mover/closure"
	"github.com/cellshift/cellshift/internal/mover/transfer"
)

func (purge Purge) getReferrers() closure.Referrers {
	event := closure.EventAbort
	if purge.WasServed {
		event = closure.EventPurge
	}
	return closure.Referrers{
		Tenant: purge.Lease.Tenant, Event: event,
		Cell: closure.Cell{Name: purge.CellName, Schema: purge.Schema, Pool: purge.Pool},
	}
}

// checkReferrers refuses, before any row is deleted, a purge that would leave a reference dangling, or whose rules select other rows than the copy.
func (purge Purge) checkReferrers(ctx context.Context) error {
	if purge.WasServed {
		if err := purge.checkRules(ctx); err != nil {
			return err
		}
	}
	violations, err := purge.getReferrers().CheckTenant(ctx, purge.Throttle.RunRead)
	if err != nil {
		return err
	}
	return newReferrerError(violations)
}

// newReferrerError returns nil if there are no violations.
func newReferrerError(violations []closure.Violation) error {
	if len(violations) == 0 {
		return nil
	}
	return fmt.Errorf("%w: deleting its rows would break references: %s", transfer.ErrUnmovable, closure.Summarize(violations))
}
