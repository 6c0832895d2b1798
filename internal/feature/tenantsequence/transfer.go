package tenantsequence

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// ErrInUse means that a transaction which has called nextval has outlasted the lock timeout.
var ErrInUse = errors.New("an open transaction on the source has used a sequence of the tenant")

// Transfer carries the positions of a tenant's sequences in one cutover attempt.
type Transfer struct {
	// Names is Plan.Names.
	Names          []string
	Lease          fence.Lease
	Source, Target *pgx.Conn
}

// MovePositions exhausts the sequences of the source, which attempt has sealed, and saves their positions on the target.
// The activation restores them there, and whoever undoes the seal on the source. It can return ErrInUse.
func (transfer Transfer) MovePositions(ctx context.Context, attempt domain.Attempt) error {
	results, err := transfer.Source.PgConn().Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = '100ms';
		SELECT pg_catalog.format('SELECT cellshift.save_sequence_position(%%L)', saved) FROM cellshift.exhaust_sequences(%s, %d, %s) AS saved`,
		pg.QuoteLiteral(transfer.Lease.Tenant), attempt, pg.QuoteArray(transfer.Names))).ReadAll()
	if pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return ErrInUse
	} else if err != nil {
		return fmt.Errorf("exhaust the tenant's sequences on the source: %w", err)
	}
	// setval cannot be rolled back, so the check precedes it.
	script := []string{"SET LOCAL synchronous_commit = on", fence.FormatAttemptLockSQL(transfer.Lease, attempt)}
	for _, row := range results[len(results)-1].Rows {
		script = append(script, string(row[0]))
	}
	err = transfer.Target.PgConn().Exec(ctx, strings.Join(script, ";")).Close()
	if err == nil {
		err = fence.WaitForStandbys(ctx, transfer.Target)
	}
	if err != nil {
		return fmt.Errorf("save the positions of the tenant's sequences on the target: %w", err)
	}
	return nil
}
