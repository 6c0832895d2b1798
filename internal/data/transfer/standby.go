package transfer

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
)

// ErrNoStandby means that no standby of the source can serve a read now.
var ErrNoStandby = errors.New("the source has no usable standby")

// StandbySource provides connections to the source's standbys.
type StandbySource interface {
	// UseStandby calls read at most once, with a connection to a standby that has replayed every change whose keys a round
	// has dropped. assertionSQL must run in read's transaction, which it fails if the server is no longer such a standby.
	UseStandby(ctx context.Context, read func(conn *pgx.Conn, assertionSQL string) error) error
}

// SourceError means that the source's side of a transfer has failed, before the target could commit.
type SourceError struct{ cause error }

func (err *SourceError) Error() string { return "transfer rows: " + err.cause.Error() }

func (err *SourceError) Unwrap() error { return err.cause }

func (table *Table) isReadableOnStandby() bool {
	return !table.Source.Unlogged && !slices.ContainsFunc(table.Ancestors, func(ancestor *Table) bool { return ancestor.Source.Unlogged })
}

// copyFromStandby tries a transfer of ranges once. If it returns false and no error, nothing was committed and the
// caller must read from the primary, which alone decides whether a conflict or a refused row is real.
func (applier *Applier) copyFromStandby(ctx context.Context, copied transfer) (isCopied bool, err error) {
	if applier.Standbys == nil || slices.ContainsFunc(copied.items, func(item item) bool { return !item.table.isReadableOnStandby() }) {
		return false, nil
	}
	var hasSentRows, isOutcomeUnknown bool
	getEpilogue := copied.getEpilogue
	copied.getEpilogue = func(index int, volume Volume) string {
		hasSentRows = true
		return getEpilogue(index, volume)
	}
	copied.evicts = slices.ContainsFunc(copied.items, func(item item) bool { return item.table.Target.HasDeferrableIndex() })
	err = applier.Standbys.UseStandby(ctx, func(source *pgx.Conn, assertionSQL string) error {
		copied.sourcePrologue += assertionSQL
		return applier.Target.Use(ctx, func(target *pgx.Conn) error {
			err := applier.runTransferOn(ctx, copied, source, target)
			isOutcomeUnknown = hasSentRows && target.IsClosed()
			return err
		})
	})
	if err != nil && !isOutcomeUnknown {
		return false, context.Cause(ctx)
	}
	return err == nil, err
}
