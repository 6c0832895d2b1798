package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// pruneDeletedKeys deletes a batch of the records in cellshift.deleted_key that are older than a day, and one of the boundary writes that format version 5 has stored before a move.
func pruneDeletedKeys(ctx context.Context, conn *pgx.Conn) error {
	err := executeSQL(ctx, conn, `SET LOCAL synchronous_commit = off; DELETE FROM cellshift.deleted_key WHERE ctid = ANY (ARRAY(
		SELECT ctid FROM cellshift.deleted_key WHERE deleted_at < now() - interval '1 day' ORDER BY deleted_at LIMIT 100000 FOR UPDATE SKIP LOCKED));
		DELETE FROM cellshift.boundary_write WHERE ctid = ANY (ARRAY(SELECT ctid FROM cellshift.boundary_write
			WHERE written_before_move_at < now() - interval '1 day' ORDER BY written_before_move_at LIMIT 100000 FOR UPDATE SKIP LOCKED))`)
	if err != nil {
		return fmt.Errorf("prune cellshift.deleted_key: %w", err)
	}
	return nil
}
