package isolate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ErrRefused means that ProvisionDatabase has changed nothing, for a cause that the operator must remove.
var ErrRefused = errors.New("cannot provision the database")

const (
	provisionedComment  = "Cellshift provisioned cell (format 1)"
	maintenanceDatabase = "postgres"
	// stagingPrefix is the same for all databases of a server, on which one provisioning runs at a time.
	stagingPrefix = "cellshift_provision"
)

// firstObjectSQL describes an object that a user has created in the database, or returns "".
const firstObjectSQL = `SELECT coalesce((SELECT pg_describe_object(class, object, 0) FROM (
        SELECT 'pg_namespace'::regclass::oid, oid FROM pg_namespace WHERE nspname NOT IN ('public', 'information_schema', 'cellshift_admin') AND NOT starts_with(nspname, 'pg_')
        UNION ALL SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace('public')
        UNION ALL SELECT 'pg_largeobject'::regclass, oid FROM pg_largeobject_metadata
        UNION ALL SELECT 'pg_extension'::regclass, oid FROM pg_extension WHERE extname <> 'plpgsql'
    ) AS found(class, object) LIMIT 1), '')`

// tableGrantsSQL lets role $1 write every table of a staging database.
const tableGrantsSQL = `SELECT format('GRANT USAGE ON SCHEMA %1$I TO %2$I; GRANT SELECT, INSERT, DELETE ON ALL TABLES IN SCHEMA %1$I TO %2$I;
        GRANT UPDATE ON ALL SEQUENCES IN SCHEMA %1$I TO %2$I', nspname, $1::text)
    FROM pg_namespace WHERE nspname <> 'information_schema' AND NOT starts_with(nspname, 'pg_')`

// provisioning is one call of ProvisionDatabase.
type provisioning struct {
	source  Source
	staging stagingDatabase
	// dsn names the empty database, whose name the staging database takes.
	dsn  domain.DSN
	name string
	// omittedOIDs has the template's tables whose rows are not copied.
	omittedOIDs []uint32
}

// ProvisionDatabase replaces the empty database of dsn by a copy of source, whose administrator has templateDSN. It returns the roles that it has
// created on the server. It does nothing if an earlier call has completed the database, and an interrupted call leaves the database empty.
func ProvisionDatabase(ctx context.Context, source Source, templateDSN, dsn domain.DSN) (created []CreatedRole, err error) {
	template, err := pg.Connect(ctx, templateDSN)
	if err != nil {
		return nil, err
	}
	defer pg.Close(template)
	server, err := pg.Connect(ctx, pg.ReplaceDatabase(dsn, maintenanceDatabase))
	if err != nil {
		return nil, fmt.Errorf("%w: connect to database %s: %w", ErrRefused, maintenanceDatabase, err)
	}
	defer pg.Close(server)
	// The lock also makes a repeated call wait for the one that a client has lost.
	if _, err := server.Exec(ctx, "SET lock_timeout = 0; SET statement_timeout = 0; SELECT pg_advisory_lock(hashtext('"+stagingPrefix+"'))"); err != nil {
		return nil, err
	}
	p := provisioning{source: source, dsn: dsn, staging: stagingDatabase{template: template, templateDSN: templateDSN, schema: source.Schema, server: server, name: newStagingName(stagingPrefix)}}
	if isComplete, err := p.checkDatabase(ctx); err != nil || isComplete {
		return nil, err
	}
	if err := p.classifyTables(ctx); err != nil {
		return nil, err
	}
	dropLeftovers := func() {
		dropStagingDatabases(ctx, pg.ReplaceDatabase(dsn, maintenanceDatabase), stagingPrefix+stagingInfix, "")
	}
	dropLeftovers()
	defer dropLeftovers()
	if err := p.useRestoreRole(ctx, func(role string) (err error) {
		created, err = createMissingRoles(ctx, template, server, source.Config.GetRoles().ListDeclared())
		if err == nil {
			err = grantOwners(ctx, source.DSN, server, role)
		}
		if err != nil {
			return fmt.Errorf("create the roles: %w", err)
		}
		if err := p.staging.build(ctx, func() error { return p.copyRows(ctx, role) }); err != nil {
			return err
		}
		return useConnection(ctx, p.staging.access.AdminDSN, func(admin *pgx.Conn) error { return dropPlaceholders(ctx, admin) })
	}); err != nil {
		return nil, err
	}
	return created, p.replaceDatabase(ctx)
}

func useConnection(ctx context.Context, dsn domain.DSN, work func(*pgx.Conn) error) error {
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	return work(conn)
}

func checkEmpty(ctx context.Context, conn *pgx.Conn, name string) error {
	var object string
	if err := conn.QueryRow(ctx, firstObjectSQL).Scan(&object); err != nil || object == "" {
		return err
	}
	return fmt.Errorf("%w: database %s has %s, expected an empty one; create another, or omit --from if it has the schema", ErrRefused, name, object)
}

// checkDatabase sets p.name.
func (p *provisioning) checkDatabase(ctx context.Context) (isComplete bool, err error) {
	var templateVersion int
	const versionSQL = "current_setting('server_version_num')::int / 10000"
	if err := p.staging.template.QueryRow(ctx, "SELECT "+versionSQL).Scan(&templateVersion); err != nil {
		return false, err
	}
	err = useConnection(ctx, p.dsn, func(conn *pgx.Conn) error {
		var version int
		var isAllowed bool
		err := conn.QueryRow(ctx, `SELECT datname::text, shobj_description(d.oid, 'pg_database') IS NOT DISTINCT FROM $1, `+versionSQL+`,
			rolsuper OR rolcreatedb AND rolcreaterole AND pg_has_role(datdba, 'USAGE')
			FROM pg_database d, pg_roles WHERE datname = current_database() AND rolname = current_user`, provisionedComment).Scan(&p.name, &isComplete, &version, &isAllowed)
		switch {
		case err != nil || isComplete:
			return err
		case p.name == maintenanceDatabase || strings.HasPrefix(p.name, "template"):
			return fmt.Errorf("%w: the DSN names database %s of the server itself; create another", ErrRefused, p.name)
		case version < templateVersion:
			return fmt.Errorf("%w: the server runs PostgreSQL %d, expected %d or later", ErrRefused, version, templateVersion)
		case !isAllowed:
			return fmt.Errorf("%w: role %s needs CREATEDB, CREATEROLE and the ownership of database %s", ErrRefused, conn.Config().User, p.name)
		}
		return checkEmpty(ctx, conn, p.name)
	})
	return isComplete, err
}

// classifyTables sets p.omittedOIDs. It refuses the rows of a table for which the tenancy file does not say whether a second cell may have them.
func (p *provisioning) classifyTables(ctx context.Context) error {
	if names := p.source.Schema.Unclassified; len(names) > 0 {
		return fmt.Errorf("%w: the tenancy file has no rule for %s", ErrRefused, strings.Join(sliceutil.Map(names, tenancy.TableName.String), ", "))
	}
	return useConnection(ctx, p.source.DSN, func(conn *pgx.Conn) error {
		var undeclared []string
		for _, table := range p.source.Schema.Tables {
			rule := p.source.Config.GetIsolationRule(table.Name)
			if table.Kind != tenancy.KindLocal || rule == tenancy.IsolationCopy {
				continue
			}
			p.omittedOIDs = append(p.omittedOIDs, table.OID)
			if rule == tenancy.IsolationOmit {
				continue
			}
			var hasRows bool
			if err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+table.GetRelation()+")").Scan(&hasRows); err != nil {
				return fmt.Errorf("read %s: %w", table.Name, err)
			}
			if hasRows {
				undeclared = append(undeclared, table.Name.String())
			}
		}
		if len(undeclared) > 0 {
			return fmt.Errorf("%w: local tables have rows: %s. %s", ErrRefused, strings.Join(undeclared, ", "), isolationRuleRemedy)
		}
		return nil
	})
}

// useRestoreRole sets p.staging.access, and calls work with the role that evaluates the application's expressions.
// For a superuser that is the role that the cell will have, which exists until work returns.
func (p *provisioning) useRestoreRole(ctx context.Context, work func(role string) error) error {
	return useConnection(ctx, p.dsn, func(admin *pgx.Conn) (err error) {
		access := Access{AdminDSN: p.dsn, RoleDSN: p.dsn}
		if cellrole.IsSuperuser(admin) {
			access.RoleDSN, err = cellrole.Install(ctx, admin, p.dsn, "")
			if errors.Is(err, cellrole.ErrLoginRefused) {
				return fmt.Errorf("%w: %w", ErrRefused, err)
			} else if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, cellrole.Uninstall(ctx, admin)) }()
		}
		config, err := pg.ParseConfig(access.RoleDSN)
		if err != nil {
			return err
		}
		p.staging.access = access.replaceDatabase(p.staging.name)
		return work(config.User)
	})
}

func (p *provisioning) copyRows(ctx context.Context, role string) error {
	access := p.staging.access
	if access.RoleDSN != access.AdminDSN {
		if err := useConnection(ctx, access.AdminDSN, func(admin *pgx.Conn) error { return executeGenerated(ctx, admin, admin, tableGrantsSQL, role) }); err != nil {
			return fmt.Errorf("grant role %s the tables: %w", role, err)
		}
	}
	if err := copyUnownedRows(ctx, p.source, p.source.DSN, access.RoleDSN, p.omittedOIDs); err != nil {
		return err
	}
	if err := copyBuiltInRows(ctx, p.source, access.RoleDSN); err != nil {
		return err
	}
	return useCopySessions(ctx, p.source.DSN, access.RoleDSN, func(_, writer *pgx.Conn) error { return deleteViolatingRows(ctx, writer) })
}

// replaceDatabase swaps the names in one transaction. It drops the replaced database only if that is still empty.
func (p *provisioning) replaceDatabase(ctx context.Context) error {
	replacedName := strings.Replace(p.staging.name, stagingInfix, "_replaced_", 1)
	replaced := pg.QuoteIdentifier(replacedName)
	if _, err := p.staging.server.Exec(ctx, "ALTER DATABASE "+pg.QuoteIdentifier(p.name)+" RENAME TO "+replaced+";"+p.staging.formatRename(p.name, provisionedComment)); err != nil {
		return fmt.Errorf("replace database %s, which must have no other session: %w", p.name, err)
	}
	err := useConnection(ctx, pg.ReplaceDatabase(p.dsn, replacedName), func(conn *pgx.Conn) error { return checkEmpty(ctx, conn, replacedName) })
	if err == nil {
		_, err = p.staging.server.Exec(ctx, "DROP DATABASE "+replaced)
	}
	if err != nil {
		slog.WarnContext(ctx, "cannot drop the database that a provisioned one has replaced", "database", replacedName, "error", err)
	}
	return nil
}
