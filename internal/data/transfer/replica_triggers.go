package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// GetReplicaTriggersSQL returns a query for the table and the name of each trigger of the application
// that fires for a mover's writes. tablesSQL is an array of the OIDs of tables, whose partitions are included.
func GetReplicaTriggersSQL(tablesSQL string) string {
	// pg_partition_tree would lock every partition. The trigger of pg_repack writes only its log table.
	return `SELECT tgrelid::regclass::text, quote_ident(tgname) FROM pg_trigger firing
		WHERE tgrelid = ANY (ARRAY(WITH RECURSIVE members(oid) AS (SELECT unnest(` + tablesSQL + `::oid[])
			UNION ALL SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = members.oid)) FROM members) TABLE members))
		  AND tgenabled IN ('A', 'R') AND NOT tgisinternal AND tgtype & 28 <> 0
		  AND (SELECT tgenabled IN ('A', 'R') FROM pg_trigger WHERE oid = firing.tgparentid) IS NOT TRUE
		  AND (SELECT pronamespace = to_regnamespace('cellshift') OR probin = '$libdir/pg_repack' FROM pg_proc WHERE oid = tgfoid) IS NOT TRUE`
}

// GetReplicaRulesSQL is GetReplicaTriggersSQL for rules. Those of a partition do not apply.
func GetReplicaRulesSQL(tablesSQL string) string {
	return `SELECT ev_class::regclass::text, quote_ident(rulename) FROM pg_rewrite WHERE ev_enabled IN ('A', 'R') AND ev_class = ANY (` + tablesSQL + `::oid[])`
}

// getTriggerCheck fails if a trigger or a rule can have fired for the transaction's writes to tableOIDs. It must
// follow those, whose locks exclude a change of the triggers. The rollback then undoes their effects.
func getTriggerCheck(tableOIDs []uint32, isDeletion bool) (script checkScript) {
	tablesSQL := pg.QuoteArray(sliceutil.Map(tableOIDs, func(oid uint32) string { return fmt.Sprint(oid) }))
	triggersSQL, rulesSQL := GetReplicaTriggersSQL(tablesSQL), GetReplicaRulesSQL(tablesSQL)
	if isDeletion {
		triggersSQL, rulesSQL = triggersSQL+" AND tgtype & 8 <> 0", rulesSQL+" AND ev_type = '4'"
	}
	script.addStatement(triggersSQL+" UNION ALL "+rulesSQL, func(row [][]byte) error {
		return &BlockedError{Cause: fmt.Errorf("trigger or rule %s of table %s is enabled for replica sessions, so it would fire for the rows of the copy: "+
			"run ALTER TABLE ... ENABLE TRIGGER or ENABLE RULE, which restores the default firing mode", row[1], row[0])}
	})
	return script
}

// CheckDeletionTriggers follows a deletion from the table in its transaction. It fails if a trigger or a rule of the application can have fired.
func (side Side) CheckDeletionTriggers(ctx context.Context, conn *pgx.Conn) error {
	return getTriggerCheck([]uint32{side.OID}, true).executeStatements(ctx, conn)
}
