package isolate

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// stagingDatabase is a copy of a template under a temporary name, so that nobody uses an incomplete one.
type stagingDatabase struct {
	template    *pgx.Conn
	templateDSN domain.DSN
	schema      *tenancy.Schema
	// server is an administrator's session in another database of the copy's server.
	server *pgx.Conn
	name   string
	access Access
}

func newStagingName(name string) string {
	return name + stagingInfix + strings.ToLower(rand.Text()[:8])
}

func (access Access) replaceDatabase(name string) Access {
	return Access{AdminDSN: pg.ReplaceDatabase(access.AdminDSN, name), RoleDSN: pg.ReplaceDatabase(access.RoleDSN, name)}
}

// build creates the database. It calls copyRows once the tables exist.
func (d stagingDatabase) build(ctx context.Context, copyRows func() error) error {
	programs, err := findPrograms(ctx, d.template)
	if err != nil {
		return err
	}
	if err := executeGenerated(ctx, d.template, d.server, createDatabaseSQL, d.name); err != nil {
		return fmt.Errorf("CREATE DATABASE: %w", err)
	}
	if err := programs.copySchema(ctx, d.templateDSN, d.access, copyRows); err != nil {
		return err
	}
	if err := refreshViews(ctx, d.template, d.access.AdminDSN); err != nil {
		return err
	}
	if err := deleteGlobalRows(ctx, d.schema, d.access.RoleDSN); err != nil {
		return err
	}
	if err := executeGenerated(ctx, d.template, d.server, copyPropertiesSQL, d.name); err != nil {
		return fmt.Errorf("copy database grants and settings: %w", err)
	}
	return nil
}

// formatRename returns the statements that give the database its final name, and a comment that marks it as complete.
func (d stagingDatabase) formatRename(name, comment string) string {
	return pg.FormatSQL("COMMENT ON DATABASE @staging@ IS @comment@; ALTER DATABASE @staging@ RENAME TO @name@", pg.Operands{
		"staging": pg.QuoteIdentifier(d.name), "comment": pg.QuoteLiteral(comment), "name": pg.QuoteIdentifier(name),
	})
}

// dropStagingDatabases drops those on the server of dsn that have namePrefix, and comment or none.
// It is best effort: a leftover holds no tenant data, and the next successful call drops it.
func dropStagingDatabases(ctx context.Context, dsn domain.DSN, namePrefix, comment string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	conn, err := pg.Connect(ctx, dsn)
	if err == nil {
		defer pg.Close(conn)
		err = executeGenerated(ctx, conn, conn, `SELECT format('DROP DATABASE IF EXISTS %I WITH (FORCE)', datname) FROM pg_database
			WHERE starts_with(datname, $1) AND datname ~ '_staging_[a-z2-7]{8}$' AND COALESCE(shobj_description(oid, 'pg_database'), $2) = $2`,
			namePrefix, comment)
	}
	if err != nil {
		slog.WarnContext(ctx, "cannot drop staging databases", "prefix", namePrefix, "error", err)
	}
}
