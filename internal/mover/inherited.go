package mover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// The delay after a permanent error is resolutionDutyFactor times the try's duration, within these bounds.
const (
	minResolutionDelay   = 2 * time.Second
	maxResolutionDelay   = time.Minute
	resolutionDutyFactor = 10
)

// keepInheritedImport makes the permanent errors of work wait for the operator, if format version 2 has begun the move.
// The checks that were added since would have refused that move before its copy, which a failure would now delete.
func (job *job) keepInheritedImport(work func(context.Context, *assignment) error) func(context.Context, *assignment) error {
	return func(ctx context.Context, current *assignment) error {
		for {
			start := time.Now()
			cause := work(ctx, current)
			if !errors.Is(cause, transfer.ErrUnmovable) {
				return cause
			}
			isInherited, err := isImportInherited(ctx, domain.DSN(current.GetTarget().GetDsn()), job.lease.Tenant)
			if err != nil {
				return fmt.Errorf("read cellshift.inherited_import after the error %q: %w", cause.Error(), err)
			}
			if !isInherited {
				return cause
			}
			job.status.EndTry()
			job.status.RecordRetry(fmt.Errorf("the copy is kept until you resolve this or abort the move: %w", cause), 0)
			if err := pg.Sleep(ctx, min(max(resolutionDutyFactor*time.Since(start), minResolutionDelay), maxResolutionDelay)); err != nil {
				return err
			}
		}
	}
}

func isImportInherited(ctx context.Context, dsn domain.DSN, tenant domain.TenantKey) (isInherited bool, err error) {
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return false, err
	}
	defer pg.Close(conn)
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM cellshift.inherited_import WHERE tenant = $1)", tenant).Scan(&isInherited)
	return isInherited, err
}
