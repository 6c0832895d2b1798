package workload

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	minTableCount        = 8
	largestTableFraction = 0.3
	parentRowCount       = 4 // Projects, and pipelines, of each tenant.

	// largestTable follows the parent tables organizations, projects and pipelines.
	largestTable history.TableIndex = 3
)

var tableNames = []string{
	"notes", "events", "issues", "audit_events", "builds", "merge_requests", "commits", "deployments",
	"labels", "todos", "releases", "webhooks", "artifacts", "milestones", "snippets", "packages",
}

// uuidTableNames are those of tableNames whose primary key Options.UUIDKeys changes.
var uuidTableNames = []string{"audit_events", "builds", "webhooks", "packages"}

// table is a tenant table. All have the same columns apart from their keys and references.
type table struct {
	index         history.TableIndex
	name          string
	ownerColumn   string  // Holds the tenant's key, or the ID of a row of parent.
	parent        *table  // nil if ownerColumn holds the tenant's key.
	fixedRowCount int32   // Rows per tenant in a parent table, otherwise 0.
	fraction      float64 // Of a tenant's rows, for the other tables.
	isShared      bool
	hasUUIDKey    bool
	isReferenced  bool // By an element of some table's references.
	isPermanent   bool // Clients delete none of its rows.
	hasWideRows   bool
	tokenCount    int // Columns of Options.RandomIndexCount.
	references    []reference
	statements    statements
}

func (table *table) isRoot() bool   { return table.index == 0 }
func (table *table) isParent() bool { return table.fixedRowCount > 0 }

func newTables(options Options) []*table {
	projects := &table{name: "projects", ownerColumn: "organization_id", fixedRowCount: parentRowCount}
	pipelines := &table{name: "pipelines", ownerColumn: "project_id", parent: projects, fixedRowCount: parentRowCount}
	users := &table{name: "users", ownerColumn: "creator_id", fixedRowCount: parentRowCount, isShared: true}
	tables := []*table{{name: "organizations", ownerColumn: "id", fixedRowCount: 1}, projects, pipelines}
	rankedCount, rankedFraction := max(options.TableCount, minTableCount)-len(tables), 1.0
	if options.ForeignKeys {
		rankedCount, rankedFraction = rankedCount-1, 1-membersTableFraction
	}
	fractions := getTableFractions(rankedCount)
	if options.RandomIndexCount > 0 {
		fractions = getZipfFractions(rankedCount, 6)
	}
	for rank, fraction := range fractions {
		next := &table{name: tableNames[rank%len(tableNames)], ownerColumn: "organization_id", fraction: fraction * rankedFraction}
		next.hasUUIDKey = options.UUIDKeys && slices.Contains(uuidTableNames, next.name)
		if rank >= len(tableNames) {
			next.name += fmt.Sprintf("_%d", rank/len(tableNames))
		}
		switch rank % 8 {
		case 2:
			next.ownerColumn, next.parent = "project_id", projects
		case 3:
			next.ownerColumn = "org_id"
		case 4:
			next.ownerColumn, next.parent = "pipeline_id", pipelines
		case 5:
			if options.SharedRows {
				next.ownerColumn, next.parent = "user_id", users
			}
		}
		tables = append(tables, next)
	}
	tables[largestTable].tokenCount = options.RandomIndexCount
	if options.ForeignKeys {
		tables = append(tables, &table{name: membersTableName, ownerColumn: "organization_id", fraction: membersTableFraction, isPermanent: true})
		addReferences(tables)
	}
	if options.SharedRows {
		tables = append(tables, users)
	}
	for index, table := range tables {
		table.index, table.hasWideRows = history.TableIndex(index), options.WideRows
		if options.NativeReplication && !table.isRoot() {
			table.ownerColumn, table.parent = "organization_id", nil
		}
	}
	for _, table := range tables {
		table.statements = newStatements(table, options)
	}
	return tables
}

// getTableFractions returns the Zipf distribution whose largest share is largestTableFraction.
func getTableFractions(count int) []float64 {
	hundredths := sort.Search(200, func(hundredths int) bool {
		return getZipfFractions(count, float64(hundredths)/100)[0] >= largestTableFraction
	})
	return getZipfFractions(count, float64(hundredths)/100)
}

// GetTenancyFile returns the tenancy file for the dataset's schema.
func (dataset *Dataset) GetTenancyFile() []byte {
	file := []byte(`root: {table: public.organizations, key: id}
default_columns: [organization_id]
allowed_differences: ["function public.get_cell_index(): body"]
unique_per_cell: ["* (position)", "public.users (creator_id, number)"]
sign_up_cells: ["*"]
tables:
  public.plans: reference
  public.schema_migrations: local
`)
	for _, table := range dataset.tables[1:] {
		if table.isShared {
			file = append(file, sharedTenancyRules...)
			continue
		}
		rule := "column: " + table.ownerColumn
		if table.parent != nil {
			rule = fmt.Sprintf("parent: {column: %s, table: public.%s}", table.ownerColumn, table.parent.name)
		}
		if dataset.options.Remap && !table.hasUUIDKey {
			rule += ", remap: true"
		}
		if rule != "column: organization_id" {
			file = fmt.Appendf(file, "  public.%s: {%s}\n", table.name, rule)
		}
	}
	return file
}

// getCellDDL creates the objects that belong to no tenant. Responses name their cell
// with get_cell_index, which is a function so that a copy of the schema includes it.
func getCellDDL(cell history.CellIndex) string {
	return pg.FormatSQL(`
		CREATE FUNCTION get_cell_index() RETURNS smallint LANGUAGE sql STABLE AS 'SELECT @cell@::smallint';
		CREATE TABLE plans (id integer PRIMARY KEY, name text NOT NULL);
		INSERT INTO plans VALUES (1, 'free'), (2, 'premium'), (3, 'ultimate');
		CREATE TABLE schema_migrations (version text PRIMARY KEY);
		INSERT INTO schema_migrations VALUES ('cell-@cell@')`, pg.Operands{"cell": fmt.Sprint(cell)})
}

func (table *table) getCreateDDL() string {
	keyColumns := fmt.Sprintf("id bigserial, %s bigint NOT NULL", table.ownerColumn)
	if table.hasUUIDKey {
		keyColumns = fmt.Sprintf("id uuid NOT NULL DEFAULT gen_random_uuid(), %s bigint NOT NULL", table.ownerColumn)
	}
	for _, reference := range table.references {
		columnType := "bigint"
		if reference.table.hasUUIDKey {
			columnType = "uuid"
		}
		keyColumns += ", " + reference.column + " " + columnType
	}
	for index := range table.tokenCount {
		keyColumns += fmt.Sprintf(", token_%d uuid NOT NULL DEFAULT gen_random_uuid()", index+1)
	}
	if table.isRoot() {
		keyColumns = "id bigint NOT NULL, plan_id integer NOT NULL DEFAULT 2 REFERENCES plans"
	}
	return pg.FormatSQL(`
		CREATE TABLE @table@ (@key_columns@,
			number bigint NOT NULL, position bigint NOT NULL, version bigint NOT NULL, checksum bigint NOT NULL,
			updated_at timestamptz NOT NULL DEFAULT now(), title text NOT NULL, body text NOT NULL, attachment text);
		ALTER TABLE @table@ ALTER attachment SET STORAGE EXTERNAL`, pg.Operands{"table": table.name, "key_columns": keyColumns})
}

// getLookupIndexDDL creates the index by which clients, and the seeding of references, find a row.
func (table *table) getLookupIndexDDL() string {
	return fmt.Sprintf("CREATE UNIQUE INDEX %s_number_key ON %s (%s, number)", table.name, table.name, table.ownerColumn)
}

// getIndexDDL returns the statements for the other indexes, which can run concurrently.
func (table *table) getIndexDDL() []string {
	statements := []string{
		fmt.Sprintf("CREATE UNIQUE INDEX %s_pkey ON %s (id)", table.name, table.name),
		fmt.Sprintf("CREATE UNIQUE INDEX %s_position_key ON %s (position)", table.name, table.name),
	}
	for _, reference := range table.references {
		statements = append(statements, fmt.Sprintf("CREATE INDEX ON %s (%s)", table.name, reference.column))
	}
	return statements
}

func (table *table) getPrimaryKeyDDL(options Options) string {
	ddl := pg.FormatSQL("ALTER TABLE @table@ ADD PRIMARY KEY USING INDEX @table@_pkey", pg.Operands{"table": table.name})
	if options.NativeReplication {
		ddl += fmt.Sprintf(", REPLICA IDENTITY USING INDEX %s_number_key", table.name)
	}
	return ddl
}

// getForeignKeyDDL returns the statements that add the foreign keys and those that validate them. The validation
// is separate so that it holds no lock that serializes the children of one parent.
func (table *table) getForeignKeyDDL() (additions, validations []string) {
	addForeignKey := func(suffix, column, referenced, onDelete string) {
		name := table.name + "_" + suffix + "_fkey"
		additions = append(additions, fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT %s FOREIGN KEY (%s) REFERENCES %s ON DELETE %s NOT VALID", table.name, name, column, referenced, onDelete))
		validations = append(validations, fmt.Sprintf("ALTER TABLE %s VALIDATE CONSTRAINT %s", table.name, name))
	}
	if table.parent != nil {
		addForeignKey("owner", table.ownerColumn, table.parent.name, "CASCADE")
	} else if !table.isRoot() && !table.isShared {
		addForeignKey("owner", table.ownerColumn, "organizations", "CASCADE")
	}
	for _, reference := range table.references {
		addForeignKey(reference.column, reference.column, reference.table.name, reference.onDelete)
	}
	return additions, validations
}

// contentColumns are the columns whose values getContentSQL returns.
const contentColumns = "position, title, body, attachment"

// getContentSQL returns the values of contentColumns as a function of SQL expressions of
// type bigint.
func (table *table) getContentSQL(tenant, number, checksum string) string {
	hasAttachment := "(" + tenant + " + " + number + ") % 500 = 1"
	if table.hasWideRows {
		hasAttachment = "true"
	}
	return getPositionSQL(tenant, number) + strings.NewReplacer("TENANT", tenant, "NUMBER", number, "CHECKSUM", checksum, "HAS_ATTACHMENT", hasAttachment).Replace(`,
		md5(CHECKSUM::text),
		repeat(md5(((TENANT << 32) | NUMBER)::text), 8),
		CASE WHEN HAS_ATTACHMENT THEN repeat(md5(NUMBER::text), 120) END`)
}

// getPositionSQL returns a row's initial position. The positions of rows 2n and 2n+1 differ only in the
// lowest bit, and are otherwise pseudorandom, but unique: a plain hash collides in 30 million rows.
func getPositionSQL(tenant, number string) string {
	return strings.NewReplacer("TENANT", tenant, "NUMBER", number).Replace(
		"((1::bigint << 62) | (((hashint8(NUMBER >> 1) & 1073741823) # TENANT) << 32) | NUMBER)")
}
