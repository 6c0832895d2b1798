package tenantsequence

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// The transaction's idle timeout releases the locks of a mover that hangs, and prevents a delayed Finish.
const beginSQL = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '100ms'; SET LOCAL idle_in_transaction_session_timeout = '2s';
	SET LOCAL synchronous_commit = local`

// ErrInUse means that a transaction which has called nextval has outlasted the lock timeout.
var ErrInUse = errors.New("an open transaction on the source has used a sequence of the tenant")

// Transfer carries the positions of a tenant's sequences in one cutover attempt.
type Transfer struct {
	// Names is Plan.Names.
	Names []string
	Lease fence.Lease
	// Source has an open transaction from CopyPositions until Finish.
	Source, Target *pgx.Conn
}

// CopyPositions blocks nextval on the sealed source, and gives the target's sequences the source's positions, which can be lower
// after a restart. It can return ErrInUse.
func (transfer Transfer) CopyPositions(ctx context.Context) error {
	script, reads := []string{beginSQL}, []string{}
	for _, name := range transfer.Names {
		script = append(script, pg.GetOwnerCommandSQL(name, "ALTER SEQUENCE "+name+" CACHE 1", "LOCK SEQUENCE"))
		reads = append(reads, fmt.Sprintf("SELECT pg_catalog.format('SELECT pg_catalog.setval(%%L, %%L, %%L)', %s, last_value, is_called) FROM %s", pg.QuoteLiteral(name), name))
	}
	results, err := transfer.Source.PgConn().Exec(ctx, strings.Join(append(script, strings.Join(reads, " UNION ALL ")), ";")).ReadAll()
	if pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return ErrInUse
	} else if err != nil {
		return fmt.Errorf("lock and read the tenant's sequences on the source: %w", err)
	}
	// setval cannot be rolled back, so the lease check precedes it.
	script = []string{"SET LOCAL synchronous_commit = on", fence.GetLeaseCheckSQL(transfer.Lease)}
	for _, row := range results[len(results)-1].Rows {
		script = append(script, string(row[0]))
	}
	err = transfer.Target.PgConn().Exec(ctx, strings.Join(script, ";")).Close()
	if err == nil {
		err = fence.WaitForStandbys(ctx, transfer.Target)
	}
	if err != nil {
		return fmt.Errorf("set the tenant's sequences on the target: %w", err)
	}
	return nil
}

// Finish unblocks the source's sequences. If isActivated, it first exhausts them, so that a statement
// which was admitted before the seal fails instead of repeating a value of the target.
func (transfer Transfer) Finish(ctx context.Context, isActivated bool) error {
	if transfer.Source.PgConn().TxStatus() == 'I' {
		return nil
	}
	script := "ROLLBACK"
	if isActivated {
		script = `SELECT pg_catalog.setval(seqrelid, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END)
			FROM pg_catalog.pg_sequence WHERE seqrelid = ANY (` + pg.QuoteArray(transfer.Names) + `::pg_catalog.regclass[]); COMMIT`
	}
	if err := transfer.Source.PgConn().Exec(ctx, script).Close(); err != nil {
		return fmt.Errorf("release the tenant's sequences on the source: %w", err)
	}
	return nil
}
