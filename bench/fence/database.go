package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	database = "bench"

	// The workloads use 100 tenants of each variant.
	busyTenantCount       = 100
	registeredTenantCount = 9000

	// The tables are pgbench's, with a branch as the tenant, and a child table. The operands
	// are a variant's schema and its first tenant.
	tablesSQL = `
CREATE SCHEMA %[1]s; SET search_path = %[1]s;
CREATE TABLE branches (bid int PRIMARY KEY, balance int NOT NULL DEFAULT 0, filler char(88)) WITH (fillfactor = 10);
CREATE TABLE tellers (tid int PRIMARY KEY, bid int, balance int NOT NULL DEFAULT 0, filler char(84));
CREATE TABLE accounts (aid int PRIMARY KEY, bid int, balance int NOT NULL DEFAULT 0, filler char(84) DEFAULT '') WITH (fillfactor = 90);
CREATE TABLE history (tid int, bid int, aid int, delta int, mtime timestamp, filler char(22));
CREATE TABLE cards (cid int PRIMARY KEY, aid int REFERENCES accounts, balance int NOT NULL DEFAULT 0) WITH (fillfactor = 90);
CREATE SEQUENCE account_ids START 200001;
INSERT INTO branches SELECT generate_series(1, 9000);
INSERT INTO tellers SELECT tid, tid %% 100 + %[2]d FROM generate_series(1, 1000) AS tid;
INSERT INTO accounts SELECT aid, aid %% 100 + %[2]d FROM generate_series(1, 200000) AS aid;
INSERT INTO cards SELECT aid, aid FROM accounts;
ANALYZE branches, tellers, accounts, cards;`

	tenancyFile = `
root: {table: active.branches, key: bid}
default_columns: [bid]
tables:
  active.cards: {parent: {column: aid, table: active.accounts}}
  exporting.cards: {parent: {column: aid, table: exporting.accounts}}
  unfenced.branches: local
  unfenced.tellers: local
  unfenced.accounts: local
  unfenced.history: local
  unfenced.cards: local
  empty.branches: local
  empty.tellers: local
  empty.accounts: local
  empty.history: local
  empty.cards: local`

	// emptyTriggersSQL gives the lower bound of any fence that is a PL/pgSQL row trigger.
	emptyTriggersSQL = `
CREATE FUNCTION empty.accept_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
DO $$
DECLARE
    relation regclass;
BEGIN
    FOR relation IN SELECT oid FROM pg_class WHERE relnamespace = 'empty'::regnamespace AND relkind = 'r' LOOP
        EXECUTE format('CREATE TRIGGER accept_row AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION empty.accept_row()', relation);
    END LOOP;
END $$`
)

// variants are the schemas of the database. The first is the baseline.
var variants = []string{"unfenced", "empty", "active", "exporting"}

func getFirstTenant(variantIndex int) int { return 1 + variantIndex*busyTenantCount }

// createDatabase returns an administrator's session of a new database with the tables, unfenced.
func createDatabase(ctx context.Context, group *postgres.Group, name string, statements ...string) (*pgx.Conn, error) {
	if err := group.CreateDatabase(ctx, name); err != nil {
		return nil, err
	}
	app, err := pgx.Connect(ctx, string(group.GetAppDSN(name)))
	if err != nil {
		return nil, err
	}
	defer pg.Close(app)
	for index, variant := range variants {
		statements = append(statements, fmt.Sprintf(tablesSQL, variant, getFirstTenant(index)))
	}
	for _, sql := range append(statements, emptyTriggersSQL) {
		if _, err := app.Exec(ctx, sql); err != nil {
			return nil, fmt.Errorf("fill database %s: %w", name, err)
		}
	}
	return pg.Connect(ctx, group.GetAdminDSN(name))
}

func loadSchema(ctx context.Context, conn *pgx.Conn, extraRules string) (*tenancy.Schema, error) {
	config, err := tenancy.Parse([]byte(tenancyFile + extraRules))
	if err != nil {
		return nil, err
	}
	return tenancy.LoadSchema(ctx, conn, config)
}

func getLease(tenant int) fence.Lease {
	return fence.Lease{Tenant: domain.TenantKey(strconv.Itoa(tenant)), Epoch: 1, Generation: 1}
}

// installFence registers every tenant, and starts the export of those of the last variant.
func installFence(ctx context.Context, conn *pgx.Conn, extraRules string, foreignTenantCount int) error {
	schema, err := loadSchema(ctx, conn, extraRules)
	if err != nil {
		return err
	}
	if err := fence.Install(ctx, conn, schema, "cell-1"); err != nil {
		return err
	}
	statuses := make([]fence.Status, registeredTenantCount+foreignTenantCount)
	for index := range statuses {
		statuses[index] = fence.Status{Tenant: getLease(index + 1).Tenant, State: fence.StateActive, Epoch: 1}
		if index >= registeredTenantCount {
			statuses[index].State = fence.StateForeign
		}
	}
	if err := fence.Register(ctx, conn, statuses); err != nil {
		return err
	}
	for index := range busyTenantCount {
		if err := fence.BeginExport(ctx, conn, getLease(getFirstTenant(len(variants)-1)+index)); err != nil {
			return err
		}
	}
	_, err = conn.Exec(ctx, "VACUUM ANALYZE cellshift.ownership")
	return err
}
