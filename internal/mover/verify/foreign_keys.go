package verify

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkedPageCount is the number of heap pages that one statement of a ForeignKeyCheck reads.
const checkedPageCount = 4096

// uncheckedRelationsSQL lists, for the links with the children $1, the parents $2 and the descriptions $3, the child's
// tables and partitions that have no current record. It has no row if the cell trusts no foreign key anyway.
const uncheckedRelationsSQL = `
	SELECT position - 1, member, member::regclass::text, version, pg_relation_size(member) / current_setting('block_size')::bigint
	FROM unnest($1::oid[], $2::oid[], $3::text[]) WITH ORDINALITY AS links(child, parent, description, position), cellshift.list_members(child) AS member,
		LATERAL (SELECT md5(concat(string_agg(t.oid || ' ' || t.xmin, ',' ORDER BY t.oid))) AS version FROM pg_trigger t WHERE tgisinternal
			AND tgrelid = ANY (member || ARRAY(SELECT cellshift.list_members(parent)))
			AND coalesce(pg_partition_root(tgconstrrelid), tgconstrrelid) = CASE tgrelid WHEN member THEN parent ELSE child END) AS triggers
	WHERE NOT cellshift.has_replica_writes() AND (SELECT relkind FROM pg_class WHERE oid = member) = 'r'
		AND NOT EXISTS (SELECT FROM cellshift.checked_foreign_key c WHERE (c.relation, c.link, c.version) = (member, description, triggers.version))`

// uncheckedRelation is a row of uncheckedRelationsSQL.
type uncheckedRelation struct {
	LinkIndex     int
	OID           uint32
	Name, Version string
	PageCount     int64
}

// ForeignKeyCheck establishes what the fence and the transfers assume of an enforced link: that every child has its parent.
// A validated foreign key does not prove that, since a load in replica role or with disabled triggers skips it.
type ForeignKeyCheck struct {
	Pool   *pg.Pool
	Schema *tenancy.Schema
	// RunRead runs each statement that reads the application's rows, when the cell's budget allows it.
	RunRead func(ctx context.Context, read func() error) error
}

// CheckLinks reads the child tables that no earlier call has read. If it finds an orphan, it describes that, and makes the cell distrust its foreign keys.
func (check ForeignKeyCheck) CheckLinks(ctx context.Context) (description string, err error) {
	var links []*tenancy.ParentLink
	var childOIDs, parentOIDs []uint32
	var names []string
	for _, table := range check.Schema.Tables {
		for _, link := range table.Parents {
			if link.Enforced {
				links, childOIDs, parentOIDs = append(links, link), append(childOIDs, table.OID), append(parentOIDs, link.Parent.OID)
				names = append(names, fmt.Sprint(link.Column.Name, " ", link.Parent.OID))
			}
		}
	}
	if len(links) == 0 {
		return "", nil
	}
	var relations []uncheckedRelation
	if err := check.Pool.Use(ctx, func(conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, uncheckedRelationsSQL, childOIDs, parentOIDs, names)
		relations, err = pgx.CollectRows(rows, pgx.RowToStructByPos[uncheckedRelation])
		return err
	}); err != nil {
		return "", fmt.Errorf("list the unchecked foreign keys: %w", err)
	}
	for _, relation := range relations {
		description, err := check.searchRelation(ctx, links[relation.LinkIndex], relation)
		if err != nil {
			return "", err
		}
		if description != "" {
			return relation.Name + ": " + description, check.writeRecord(ctx, "SELECT cellshift.record_replica_write()")
		}
		if err := check.writeRecord(ctx, fmt.Sprintf("INSERT INTO cellshift.checked_foreign_key VALUES (%d, %s, %s) ON CONFLICT (relation, link) DO UPDATE SET version = excluded.version",
			relation.OID, pg.QuoteLiteral(names[relation.LinkIndex]), pg.QuoteLiteral(relation.Version))); err != nil {
			return "", err
		}
	}
	return "", nil
}

// searchRelation leaves its last range open, because an UPDATE can move an orphan to a new page.
func (check ForeignKeyCheck) searchRelation(ctx context.Context, link *tenancy.ParentLink, relation uncheckedRelation) (description string, err error) {
	for first := int64(0); first < relation.PageCount && description == "" && err == nil; first += checkedPageCount {
		filter := fmt.Sprintf("t.ctid >= '(%d,0)'", first)
		if first+checkedPageCount < relation.PageCount {
			filter += fmt.Sprintf(" AND t.ctid < '(%d,0)'", first+checkedPageCount)
		}
		err = check.RunRead(ctx, func() error {
			return check.Pool.Use(ctx, func(conn *pgx.Conn) (err error) {
				description, err = findOrphan(ctx, conn, link, "ONLY "+relation.Name, filter)
				return err
			})
		})
	}
	return description, err
}

// writeRecord commits asynchronously: after a crash, the next job repeats a search whose result is lost.
func (check ForeignKeyCheck) writeRecord(ctx context.Context, statement string) error {
	if err := check.Pool.Use(ctx, func(conn *pgx.Conn) error {
		return conn.PgConn().Exec(ctx, "SET TRANSACTION READ WRITE; SET LOCAL synchronous_commit = off; "+statement).Close()
	}); err != nil {
		return fmt.Errorf("record the check of a foreign key: %w", err)
	}
	return nil
}
