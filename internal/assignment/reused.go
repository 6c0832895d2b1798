package assignment

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// releaseReusedKeys handles up to batchSize requests of the stage reused. An assignment outlives its row, and would
// otherwise give the tenant another tenant's new row with that key. A key that the tenant keeps gets the check for other referrers.
func (assigner Assigner) releaseReusedKeys(ctx context.Context, conn *pgx.Conn) (requestCount int, err error) {
	tenant := pg.QuoteLiteral(assigner.Tenant)
	rows, _ := conn.Query(ctx, "SELECT id::text FROM cellshift.assignment_request WHERE tenant = $1 AND stage = 'reused' LIMIT $2", assigner.Tenant, batchSize)
	ids, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(ids) == 0 {
		return 0, err
	}
	isSelected := fmt.Sprintf("tenant = %s AND id = ANY (%s::bigint[])", tenant, pg.QuoteArray(ids))
	for _, table := range ListTables(assigner.Schema) {
		// Only a unique key proves that the tenant's row is gone. The tenant can also have taken the key back.
		if !table.KeyIsUnique {
			continue
		}
		rows, _ := conn.Query(ctx, fmt.Sprintf("SELECT DISTINCT key::text FROM cellshift.assignment_request AS request WHERE %s AND relation = %s AND %s IS DISTINCT FROM %s",
			isSelected, table.GetAssignmentRelation(), table.GetCreatorExpression("request.key", ""), tenant), pgx.QueryExecModeExec)
		keys, err := pgx.CollectRows(rows, pgx.RowTo[Key])
		if err == nil && len(keys) > 0 {
			err = assigner.releaseToCreators(ctx, conn, Conflict{Table: table, keys: keys})
		}
		if err != nil {
			return len(ids), fmt.Errorf("release the reused keys of %s: %w", table.Name, err)
		}
	}
	return len(ids), Write(ctx, conn, "UPDATE cellshift.assignment_request SET stage = 'requested' WHERE "+isSelected)
}

// releaseToCreators releases each key of conflict that the tenant does not reference, and requests it for its creator if that is exporting too.
func (assigner Assigner) releaseToCreators(ctx context.Context, conn *pgx.Conn, conflict Conflict) error {
	table, keys := conflict.Table, conflict.keys
	err := assigner.releaseUnreferencedRows(ctx, conn, &ContentionError{Conflicts: []Conflict{conflict}}, fmt.Sprintf(`
		INSERT INTO cellshift.assignment_request (tenant, relation, key, stage) SELECT creator, %s, key, 'created'
		FROM (SELECT key, %s AS creator FROM (%s) AS released) AS created WHERE cellshift.get_state(creator) = 'exporting'`,
		table.GetAssignmentRelation(), table.GetCreatorExpression("released.key", ""), GetKeysQuery(keys)))
	if _, isReferenced := errors.AsType[*ContentionError](err); !isReferenced {
		return err
	}
	if len(keys) == 1 {
		return nil
	}
	if err := assigner.releaseToCreators(ctx, conn, Conflict{Table: table, keys: keys[:len(keys)/2]}); err != nil {
		return err
	}
	return assigner.releaseToCreators(ctx, conn, Conflict{Table: table, keys: keys[len(keys)/2:]})
}
