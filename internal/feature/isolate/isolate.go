// Package isolate creates the database of an empty cell from an existing one, with the same schema, privileges, settings and
// rows that belong to no tenant: on the same servers for one tenant (CreateDatabase), or on any server (ProvisionDatabase).
package isolate

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// maxNameLength leaves room in PostgreSQL's 63 bytes for a digest and a staging suffix.
	maxNameLength  = 36
	stagingInfix   = "_staging_"
	cleanupTimeout = 30 * time.Second
)

var unsafeNamePattern = regexp.MustCompile(`[^a-z0-9_]`)

// Access has two DSNs of one database. They are equal if its cell has no role of its own.
type Access struct {
	// AdminDSN can create databases, and RoleDSN is for statements that can run the application's code.
	AdminDSN, RoleDSN domain.DSN
}

// CreateDatabase returns the administrator's DSN of the tenant's database on the servers of target, whose fence
// must be installed. The database is built under a temporary name and then renamed, so a repeated,
// concurrent or interrupted call never exposes an incomplete one.
func CreateDatabase(ctx context.Context, source Source, target Access, tenant domain.TenantKey) (domain.DSN, error) {
	template, err := pg.Connect(ctx, target.AdminDSN)
	if err != nil {
		return "", fmt.Errorf("isolate tenant %s: %w", tenant, err)
	}
	defer pg.Close(template)
	templateName, err := readDatabaseName(ctx, template)
	if err != nil {
		return "", fmt.Errorf("isolate tenant %s: %w", tenant, err)
	}
	database := isolatedDatabase{
		source: source, template: template, templateDSN: target.AdminDSN, templateRoleDSN: target.RoleDSN, name: getDatabaseName(templateName, tenant),
		comment: commentPrefix + fmt.Sprintf("%q, from database %q", tenant, templateName),
	}
	if err := database.ensureExists(ctx); err != nil {
		return "", fmt.Errorf("create database %s for tenant %s: %w", database.name, tenant, err)
	}
	return pg.ReplaceDatabase(target.AdminDSN, database.name), nil
}

// FindDatabase returns the name of the database that CreateDatabase would reuse, or "" if there is none.
func FindDatabase(ctx context.Context, template *pgx.Conn, tenant domain.TenantKey) (name string, err error) {
	templateName, err := readDatabaseName(ctx, template)
	if err == nil {
		err = template.QueryRow(ctx, `SELECT coalesce(min(datname::text), '') FROM pg_database WHERE datname = $1`, getDatabaseName(templateName, tenant)).Scan(&name)
	}
	if err != nil {
		return "", fmt.Errorf("look for an isolated database of tenant %s: %w", tenant, err)
	}
	return name, nil
}

// commentPrefix starts the comment of each database of CreateDatabase.
const commentPrefix = "Cellshift isolated cell (format 1) for tenant "

// IsIsolatedDatabase reports whether CreateDatabase has created the database of conn.
func IsIsolatedDatabase(ctx context.Context, conn *pgx.Conn) (isIsolated bool, err error) {
	if err := conn.QueryRow(ctx, `SELECT starts_with(shobj_description(oid, 'pg_database'), $1) IS TRUE FROM pg_database WHERE datname = current_database()`,
		commentPrefix).Scan(&isIsolated); err != nil {
		return false, fmt.Errorf("read the database's comment: %w", err)
	}
	return isIsolated, nil
}

func readDatabaseName(ctx context.Context, conn *pgx.Conn) (name string, err error) {
	err = conn.QueryRow(ctx, `SELECT current_database()`).Scan(&name)
	return name, err
}

// getDatabaseName returns a plain identifier that differs for different arguments.
func getDatabaseName(templateName string, tenant domain.TenantKey) string {
	exact := templateName + "_tenant_" + string(tenant)
	name := unsafeNamePattern.ReplaceAllString(strings.ToLower(exact), "_")
	if name == exact && len(name) <= maxNameLength {
		return name
	}
	digest := sha256.Sum256([]byte(exact))
	return fmt.Sprintf("%.*s_%x", maxNameLength, name, digest[:4])
}

type isolatedDatabase struct {
	source Source
	// template is a session on the database whose schema is copied.
	template                     *pgx.Conn
	templateDSN, templateRoleDSN domain.DSN
	name, comment                string
}

func (d isolatedDatabase) ensureExists(ctx context.Context) error {
	exists, err := d.checkExists(ctx)
	if err != nil {
		return err
	}
	if !exists {
		stagingName := newStagingName(d.name)
		if buildErr := d.buildDatabase(ctx, stagingName); buildErr != nil {
			dropStagingDatabases(ctx, d.templateDSN, stagingName, d.comment)
			// A concurrent call that finished first makes this one fail.
			if exists, _ := d.checkExists(ctx); !exists {
				return buildErr
			}
		}
	}
	dropStagingDatabases(ctx, d.templateDSN, d.name+stagingInfix, d.comment)
	return nil
}

// checkExists uses a session of its own, since a failed COPY closes the template's.
func (d isolatedDatabase) checkExists(ctx context.Context) (bool, error) {
	conn, err := pg.Connect(ctx, d.templateDSN)
	if err != nil {
		return false, err
	}
	defer pg.Close(conn)
	var comment string
	err = conn.QueryRow(ctx, `SELECT COALESCE(shobj_description(oid, 'pg_database'), '') FROM pg_database WHERE datname = $1`, d.name).Scan(&comment)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return false, nil
	case err == nil && comment != d.comment:
		return false, errors.New("a database of that name exists and was not created by Cellshift; rename or drop it")
	}
	return err == nil, err
}

func (d isolatedDatabase) buildDatabase(ctx context.Context, stagingName string) error {
	staging := stagingDatabase{
		template: d.template, templateDSN: d.templateDSN, schema: d.source.Schema, server: d.template, name: stagingName,
		access: Access{AdminDSN: d.templateDSN, RoleDSN: d.templateRoleDSN}.replaceDatabase(stagingName),
	}
	if err := staging.build(ctx, func() error { return d.copyRows(ctx, staging.access.RoleDSN) }); err != nil {
		return err
	}
	failpoint.Reach("controller/after-isolated-build")
	if d.source.CheckCurrent != nil {
		if err := d.source.CheckCurrent(ctx); err != nil {
			return err
		}
	}
	_, err := d.template.Exec(ctx, staging.formatRename(d.name, d.comment))
	return err
}

func (d isolatedDatabase) copyRows(ctx context.Context, to domain.DSN) error {
	if err := copyUnownedRows(ctx, d.source, d.templateRoleDSN, to, nil); err != nil {
		return err
	}
	if err := copyBuiltInRows(ctx, d.source, to); err != nil {
		return err
	}
	if err := deleteRowsOfOtherCell(ctx, d.source, to); err != nil {
		return err
	}
	return checkBuiltInReferences(ctx, d.source, d.templateRoleDSN, to)
}

// executeGenerated runs sql on reader, and each statement that it yields on writer.
func executeGenerated(ctx context.Context, reader, writer *pgx.Conn, sql string, arguments ...any) error {
	rows, _ := reader.Query(ctx, sql, arguments...)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, statement := range statements {
		if _, err := writer.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return err
}
