package assignment

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// A row that the tenant has created travels even if nothing references it. References tie it to other shared rows, which
// would have to travel too. If another tenant uses any row of that component, the component is that tenant's, and stays.

const (
	nearAlias = "cellshift_near"
	farAlias  = "cellshift_far"
)

// getCreatedRequestSQL returns a statement that adds a request for each existing row of table that the tenant has created and does not have.
// It casts no recorded key, since a migration can have changed the key's type.
func (assigner Assigner) getCreatedRequestSQL(table *tenancy.Table) string {
	tenant := pg.QuoteLiteral(assigner.Tenant)
	unassigned := assigner.excludeAssigned(table, "SELECT DISTINCT key "+table.GetCreatorRecordsSQL(assigner.Tenant))
	return pg.FormatSQL(`WITH created AS MATERIALIZED (SELECT key FROM (@keys@) AS unassigned WHERE @creator@ = @tenant@)
		INSERT INTO cellshift.assignment_request (tenant, relation, key, stage) SELECT @tenant@, @relation@, key, 'created' FROM created
		WHERE EXISTS (TABLE created) AND key IN (SELECT @row_key@ COLLATE "C" FROM @table@ AS @alias@)`, pg.Operands{
		"keys": unassigned.sql, "creator": table.GetCreatorExpression("unassigned.key", ""), "tenant": tenant, "relation": table.GetAssignmentRelation(),
		"row_key": table.GetAssignmentKey(parentAlias), "table": table.GetRelation(), "alias": parentAlias,
	})
}

// RequestCreatedRows requests the rows that the tenant has created and does not have. Their other users can have gone since the last request.
func (assigner Assigner) RequestCreatedRows(ctx context.Context, conn *pgx.Conn) error {
	for _, table := range ListTables(assigner.Schema) {
		if err := assigner.requestRows(ctx, conn, assigner.getCreatedRequestSQL(table)); err != nil {
			return fmt.Errorf("table %s: %w", table.Name, err)
		}
	}
	return nil
}

// getNeighbourRowPredicate is true if another tenant of the cell has created the row called alias, and it is not assigned to the tenant.
func (assigner Assigner) getNeighbourRowPredicate(table *tenancy.Table, alias string) string {
	return fmt.Sprintf("(EXISTS (SELECT FROM (SELECT %s OFFSET 0) AS latest(creator) WHERE creator NOT IN ('', %s) AND cellshift.get_state(creator) IN ('active', 'exporting')) AND %s)",
		table.GetCreatorExpression(table.GetAssignmentKey(alias), ""), pg.QuoteLiteral(assigner.Tenant), assigner.isOther(table.GetOwnerExpression(alias)))
}

// sharedRow is a node of a union-find structure.
type sharedRow struct {
	table *tenancy.Table
	key   Key
	// representative is nil for the node that stands for a component. Only that node's isContended counts.
	representative *sharedRow
	isContended    bool
}

func (row *sharedRow) findComponent() *sharedRow {
	for row.representative != nil {
		if next := row.representative.representative; next != nil {
			row.representative = next
		}
		row = row.representative
	}
	return row
}

func (row *sharedRow) mergeComponent(other *sharedRow) {
	if first, second := row.findComponent(), other.findComponent(); first != second {
		first.isContended, second.representative = first.isContended || second.isContended, first
	}
}

// componentSearch is a breadth-first search through the shared rows that are not the tenant's yet.
type componentSearch struct {
	Assigner
	conn *pgx.Conn
	rows map[*tenancy.Table]map[Key]*sharedRow
	// queue has the rows whose references have not been read.
	queue []*sharedRow
}

func (search *componentSearch) getRow(table *tenancy.Table, key Key) *sharedRow {
	if search.rows[table] == nil {
		search.rows[table] = map[Key]*sharedRow{}
	}
	if search.rows[table][key] == nil {
		search.rows[table][key] = &sharedRow{table: table, key: key}
		search.queue = append(search.queue, search.rows[table][key])
	}
	return search.rows[table][key]
}

// resolveCreatedRequests replaces up to batchSize requests of the stage created with ordinary ones, or deletes them.
func (assigner Assigner) resolveCreatedRequests(ctx context.Context, conn *pgx.Conn) (requestCount int, err error) {
	search := &componentSearch{Assigner: assigner, conn: conn, rows: map[*tenancy.Table]map[Key]*sharedRow{}}
	tables, requested := ListTables(assigner.Schema), map[int64]*sharedRow{}
	var allIDs, acceptedIDs []string
	var id int64
	var relation string
	var key Key
	rows, _ := conn.Query(ctx, "SELECT id, relation, key::text FROM cellshift.assignment_request WHERE tenant = $1 AND stage = 'created' LIMIT $2", assigner.Tenant, batchSize)
	_, err = pgx.ForEachRow(rows, []any{&id, &relation, &key}, func() error {
		allIDs = append(allIDs, fmt.Sprint(id))
		if index := slices.IndexFunc(tables, func(table *tenancy.Table) bool { return table.Name.Quote() == relation }); index >= 0 {
			requested[id] = search.getRow(tables[index], key)
		}
		return nil
	})
	for err == nil && len(search.queue) > 0 {
		err = search.expandQueue(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("search the references of the shared rows that the tenant has created: %w", err)
	}
	for id, row := range requested {
		if !row.findComponent().isContended {
			acceptedIDs = append(acceptedIDs, fmt.Sprint(id))
		}
	}
	isSelected := func(ids []string) string {
		return fmt.Sprintf("tenant = %s AND stage = 'created' AND id = ANY (%s::bigint[])", pg.QuoteLiteral(assigner.Tenant), pg.QuoteArray(ids))
	}
	return len(allIDs), Write(ctx, conn, "UPDATE cellshift.assignment_request SET stage = 'requested' WHERE "+isSelected(acceptedIDs), "DELETE FROM cellshift.assignment_request WHERE "+isSelected(allIDs))
}

// expandQueue reads the references of up to batchSize queued rows.
func (search *componentSearch) expandQueue(ctx context.Context) error {
	count := min(len(search.queue), batchSize)
	page := search.queue[:count]
	search.queue = search.queue[count:]
	// A contended row can have very many neighbours, so the first pass finds those rows, and the second skips them.
	for _, listsNeighbours := range []bool{false, true} {
		keys := map[*tenancy.Table][]Key{}
		for _, row := range page {
			if !row.findComponent().isContended {
				keys[row.table] = append(keys[row.table], row.key)
			}
		}
		for table, tableKeys := range keys {
			for _, query := range search.listNeighbourQueries(table, matchKeys(table, tableKeys)) {
				if (query.table != nil) != listsNeighbours {
					continue
				}
				if err := search.readNeighbours(ctx, table, query); err != nil {
					return fmt.Errorf("table %s: %w", table.Name, err)
				}
			}
		}
	}
	return nil
}

func (search *componentSearch) readNeighbours(ctx context.Context, table *tenancy.Table, query keyQuery) error {
	results, err := search.conn.PgConn().Exec(ctx, "SET LOCAL jit = off;"+query.sql).ReadAll()
	if err != nil {
		return err
	}
	for _, values := range results[1].Rows {
		if row := search.getRow(table, Key(values[0])); query.table == nil {
			row.findComponent().isContended = true
		} else {
			row.mergeComponent(search.getRow(query.table, Key(values[1])))
		}
	}
	return nil
}

// listNeighbourQueries returns queries for the selected rows of root. One with a table yields pairs of a selected row's key and that
// of a row of that table to which a reference ties it, also through descendants. One without yields the keys that another tenant uses.
func (assigner Assigner) listNeighbourQueries(root *tenancy.Table, filter tenancy.RowFilter) []keyQuery {
	tenant, owner := pg.QuoteLiteral(assigner.Tenant), root.GetOwnerExpression(nearAlias)
	queries := []keyQuery{{sql: fmt.Sprintf("SELECT %s::text %s AND (%s <> %s AND cellshift.get_state(%[3]s) <> 'active' OR %[5]s)",
		root.GetAssignmentKey(nearAlias), selectRows(root, filter, nearAlias), owner, tenant, assigner.getNeighbourRowPredicate(root, nearAlias))}}
	addQuery := func(near, far *tenancy.Table, join, ownerCondition string) {
		fromSQL := fmt.Sprintf("FROM (SELECT * FROM %s AS %s WHERE %s OFFSET 0) AS %[2]s, %[4]s AS %s WHERE %s",
			near.GetRelation(), nearAlias, near.MatchAssignedRoot(nearAlias, filter), far.GetRelation(), farAlias, join)
		query, farKey, farOwner := keyQuery{table: far.GetAssignedRoot()}, "''", "NULL"
		if query.table != nil {
			farKey = far.GetAssignedRootKey(farAlias) + "::text"
		}
		if far.Kind == tenancy.KindOwned {
			farOwner = far.GetOwnerExpression(farAlias)
		}
		// OFFSET keeps the planner from resolving the owner of every row of the far table.
		query.sql = fmt.Sprintf("SELECT DISTINCT near_key, far_key FROM (SELECT %s::text, %s, %s %s OFFSET 0) AS neighbour(near_key, far_key, owner) WHERE far_key IS NOT NULL AND %s",
			near.GetAssignedRootKey(nearAlias), farKey, farOwner, fromSQL, ownerCondition)
		queries = append(queries, query)
	}
	for _, table := range assigner.Schema.Tables {
		if table.GetAssignedRoot() != root {
			continue
		}
		for _, reference := range tenancy.ListBindingReferences(table.References) {
			ownerCondition := assigner.isOther("owner")
			if reference.Parent.GetAssignedRoot() == nil && !reference.Parent.HasAssignedAncestor() { // A built-in row is on both cells.
				ownerCondition = "owner <> " + tenant
			}
			addQuery(table, reference.Parent, reference.GetJoinCondition(nearAlias, farAlias), ownerCondition)
		}
		// Every referrer but a descendant uses the row, also one that has no tenant or may dangle.
		for _, reference := range table.ReferencedBy {
			if reference.Link == nil || reference.Child.GetAssignedRoot() == nil {
				addQuery(table, reference.Child, reference.GetJoinCondition(farAlias, nearAlias), assigner.isOther("owner"))
			}
		}
	}
	return queries
}
