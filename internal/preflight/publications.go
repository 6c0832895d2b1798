package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// allTablesPublicationsSQL yields nothing once the schema exists. A slot does not record which publications its consumer reads.
	allTablesPublicationsSQL = `
		SELECT string_agg(quote_ident(pubname), ', ' ORDER BY pubname),
			(SELECT coalesce(string_agg(slot_name, ', ' ORDER BY slot_name), '') FROM pg_replication_slots
			 WHERE database = current_database() AND plugin = 'pgoutput' AND NOT starts_with(slot_name, 'cellshift_'))
		FROM pg_publication WHERE puballtables AND to_regnamespace('cellshift') IS NULL HAVING count(*) > 0`

	// probedTablesSQL lists the tables in $1, and their partitions, whose replica identity a publication other than $2 may find insufficient.
	// The second column is one to assign in an UPDATE, or is empty if the table has no unique index, so that the mover never updates it.
	probedTablesSQL = `
		SELECT c.oid::regclass::text, coalesce((SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
			AND EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisunique) LIMIT 1), '')
		FROM pg_class c
		WHERE EXISTS (SELECT FROM pg_publication WHERE pubname <> $2 AND (pubupdate OR pubdelete))
		  AND c.relkind = 'r' AND coalesce(pg_partition_root(c.oid), c.oid) = ANY ($1::oid[])
		  AND (NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND (indisreplident OR indisprimary AND c.relreplident = 'd'))
			OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '')
			OR EXISTS (SELECT FROM pg_publication_rel WHERE (prrelid = c.oid OR c.relispartition) AND (prqual IS NOT NULL OR prattrs IS NOT NULL)))
		ORDER BY 1`
)

// CheckSubscribers reports the publications that an installation of the fence would add its tables to. A subscription stops at the
// first change of a table that it lacks, so the problem is blocking if a slot may have a consumer, unless isAllowed.
func CheckSubscribers(ctx context.Context, q pg.Querier, isAllowed bool) ([]*cellshiftv1.Problem, error) {
	var publications, slots string
	if err := q.QueryRow(ctx, allTablesPublicationsSQL).Scan(&publications, &slots); errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("list the publications FOR ALL TABLES: %w", err)
	}
	description := fmt.Sprintf("publication %s is FOR ALL TABLES, so it includes the tables of the schema cellshift, which stop a subscription that lacks them", publications)
	const remedy = "in one transaction, drop the publication and create it again FOR TABLES IN SCHEMA with the application's schemas"
	if slots == "" || isAllowed {
		return []*problem{newAdvisory("publication", description, remedy)}, nil
	}
	return []*problem{newBlocker("publication", description+"; replication slot "+slots+" may read it",
		remedy+"; or pass --allow-all-tables-publication if its consumers ignore unknown tables")}, nil
}

// checkPublications covers the source too, where a purge deletes rows and the reverse replication changes them.
func (r *run) checkPublications(ctx context.Context) (problems []*problem, err error) {
	err = r.sessions.useSession(ctx, func(current session) error {
		sourceProblems, err := findRefusedWrites(ctx, current.source, r.SourceName, r.SourceSchema)
		if err != nil {
			return err
		}
		targetProblems, err := findRefusedWrites(ctx, current.target, r.TargetName, r.TargetSchema)
		problems = slices.Concat(sourceProblems, targetProblems)
		return err
	})
	return problems, err
}

// findRefusedWrites uses EXPLAIN, which makes the server compare a table's replica identity with its publications.
func findRefusedWrites(ctx context.Context, conn *pgx.Conn, name domain.CellName, schema *tenancy.Schema) (problems []*problem, err error) {
	rows, _ := conn.Query(ctx, probedTablesSQL, listMovedOIDs(schema), fence.Publication) // CollectRows reports the error.
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Name, Column string }])
	if err != nil {
		return nil, fmt.Errorf("read the replica identities of cell %s: %w", name, err)
	}
	for _, table := range tables {
		probe := "EXPLAIN DELETE FROM ONLY " + table.Name
		if table.Column != "" {
			probe += fmt.Sprintf("; EXPLAIN UPDATE ONLY %s SET %s = DEFAULT", table.Name, table.Column)
		}
		err := conn.PgConn().Exec(ctx, probe).Close()
		if serverError, _ := errors.AsType[*pgconn.PgError](err); pg.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState, pgerrcode.InvalidColumnReference) {
			description := fmt.Sprintf("a publication on cell %s prevents the mover's writes to table %s: %s", name, table.Name, serverError.Message)
			if serverError.Detail != "" {
				description += " (" + serverError.Detail + ")"
			}
			problems = append(problems, newBlocker("publication", description,
				"give the table a replica identity that the publication accepts, as with ALTER TABLE ... REPLICA IDENTITY FULL, or remove the table from the publication"))
		} else if err != nil {
			return nil, fmt.Errorf("check the replica identity of table %s on cell %s: %w", table.Name, name, err)
		}
	}
	return problems, nil
}
