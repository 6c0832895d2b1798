package global

import (
	"context"
	"fmt"
)

// logID is cellshift.global_state.log_id. A cell draws a new one whenever it becomes the home.
type logID string

// joinLogSQL treats a replica that has followed another log like one whose home has changed: its tables join again, and a row that the home lacks is a conflict.
// In the same log, such a row could only be a commit that the home has lost. Here it can be one that the home has deleted.
const joinLogSQL = `
	WITH tables AS (UPDATE cellshift.global_table SET signature = NULL, prefers_home = false, is_created = false WHERE signature IS NOT NULL RETURNING relation),
	changes AS (DELETE FROM cellshift.global_change)
	UPDATE cellshift.global_state SET log_id = $1::text::uuid, home_snapshot = NULL, change_count = NULL, checksum = NULL, replicated_tables = '{}',
		former_home_tables = ARRAY(SELECT unnest(former_home_tables || replicated_tables) UNION SELECT cellshift.quote_table(relation) FROM tables WHERE cellshift.quote_table(relation) IS NOT NULL)
	WHERE NOT is_home RETURNING former_home_tables`

// joinLog makes the replica follow the home's log from its start. A replica that has followed none loses nothing.
func (batch *batch) joinLog(ctx context.Context) error {
	batch.replicatedNames = nil
	if err := batch.replica.QueryRow(ctx, joinLogSQL, batch.logID).Scan(&batch.formerHomeNames); err != nil {
		return fmt.Errorf("record the identity of the home's log: %w", err)
	}
	return nil
}
