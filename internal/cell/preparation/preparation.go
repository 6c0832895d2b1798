// Package preparation applies to a target's server the settings that a plan has computed, and restores
// the original ones. It saves those in the cell first, so either step can be repeated after a failure.
package preparation

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/pg"
)

// ErrNotAllowed means that the role may not run ALTER SYSTEM or pg_reload_conf, as on a managed service.
var ErrNotAllowed = errors.New("the role may not change the server's settings")

const reloadSQL = "SELECT pg_reload_conf()"

// parameters are the only ones that this package changes, whatever a plan or the cell's table names.
var parameters = []string{"max_wal_size", "min_wal_size", "wal_init_zero", "checkpoint_timeout", "checkpoint_completion_target", "backend_flush_after", "wal_compression"}

// saveOriginalSQL keeps the value from before the first preparation. A role that cannot see sourcefile saves the value itself.
const saveOriginalSQL = `INSERT INTO cellshift.original_setting
	SELECT name, CASE WHEN source = 'configuration file' AND coalesce(sourcefile LIKE '%postgresql.auto.conf', true) THEN current_setting(name) END
	FROM pg_settings WHERE name = $1 ON CONFLICT (name) DO NOTHING`

// FormatStatements returns the SQL that applies changes. An empty value resets its parameter.
func FormatStatements(changes []*cellshiftv1.SettingChange) (statements []string) {
	for _, change := range changes {
		statements = append(statements, formatStatement(change))
	}
	if len(statements) > 0 {
		statements = append(statements, reloadSQL)
	}
	return statements
}

func formatStatement(change *cellshiftv1.SettingChange) string {
	if change.GetValue() == "" {
		return "ALTER SYSTEM RESET " + pg.QuoteIdentifier(change.GetName())
	}
	return "ALTER SYSTEM SET " + pg.QuoteIdentifier(change.GetName()) + " = " + pg.QuoteLiteral(change.GetValue())
}

// ApplyChanges saves the original settings, changes them and reloads the server. After
// ErrNotAllowed the originals are saved too, so that they can be printed after a manual preparation.
func ApplyChanges(ctx context.Context, conn *pgx.Conn, changes []*cellshiftv1.SettingChange) error {
	for _, change := range changes {
		var source string
		if err := conn.QueryRow(ctx, "SELECT source FROM pg_settings WHERE name = $1 AND name = ANY ($2)", change.GetName(), parameters).Scan(&source); err != nil {
			return fmt.Errorf("read the setting %q: %w", change.GetName(), err)
		}
		if source == "command line" {
			return fmt.Errorf("%w: %s is on the server's command line, which overrides ALTER SYSTEM", ErrNotAllowed, change.GetName())
		}
		if _, err := conn.Exec(ctx, saveOriginalSQL, change.GetName()); err != nil {
			return fmt.Errorf("save the value of %s: %w", change.GetName(), err)
		}
	}
	return executeChanges(ctx, conn, changes)
}

// ListOriginals returns the changes that undo every preparation so far.
func ListOriginals(ctx context.Context, conn *pgx.Conn) ([]*cellshiftv1.SettingChange, error) {
	rows, _ := conn.Query(ctx, "SELECT name, coalesce(value, '') FROM cellshift.original_setting WHERE name = ANY ($1) ORDER BY name", parameters)
	originals, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*cellshiftv1.SettingChange, error) {
		original := &cellshiftv1.SettingChange{}
		return original, row.Scan(&original.Name, &original.Value)
	})
	if err != nil {
		return nil, fmt.Errorf("read cellshift.original_setting: %w", err)
	}
	return originals, nil
}

// IsPrepared reports whether ALTER SYSTEM gives a saved parameter another value than its original.
func IsPrepared(ctx context.Context, conn *pgx.Conn) (isPrepared bool, err error) {
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.original_setting JOIN pg_settings USING (name)
		WHERE sourcefile LIKE '%postgresql.auto.conf' AND value IS DISTINCT FROM current_setting(name))`).Scan(&isPrepared)
	if err != nil {
		return false, fmt.Errorf("compare the settings with cellshift.original_setting: %w", err)
	}
	return isPrepared, nil
}

// RestoreOriginals applies the result of ListOriginals on every host of conn's DSN, since any can have been the primary
// during a preparation. It deletes the record only if all have answered.
func RestoreOriginals(ctx context.Context, conn *pgx.Conn, originals []*cellshiftv1.SettingChange) error {
	if err := executeChanges(ctx, conn, originals); err != nil {
		return err
	}
	if hosts, configs := pg.SplitHosts(conn.Config()); len(hosts) > 1 && len(originals) > 0 {
		for index, config := range configs {
			if err := restoreHost(ctx, config, originals); err != nil {
				return fmt.Errorf("restore the settings of %s (repeat the command when it runs, or omit it from the DSN): %w", hosts[index], err)
			}
		}
	}
	_, err := conn.Exec(ctx, "DELETE FROM cellshift.original_setting")
	return err
}

// restoreHost applies those of originals that ALTER SYSTEM has set on one server, which can be a standby.
func restoreHost(ctx context.Context, config *pgx.ConnConfig, originals []*cellshiftv1.SettingChange) error {
	config.ValidateConnect = nil
	conn, err := pg.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	var names []string
	if err := conn.QueryRow(ctx, `SELECT ARRAY(SELECT name FROM pg_settings WHERE source = 'configuration file' AND coalesce(sourcefile LIKE '%postgresql.auto.conf', true))`).Scan(&names); err != nil {
		return err
	}
	return executeChanges(ctx, conn, slices.DeleteFunc(slices.Clone(originals), func(original *cellshiftv1.SettingChange) bool { return !slices.Contains(names, original.GetName()) }))
}

func executeChanges(ctx context.Context, conn *pgx.Conn, changes []*cellshiftv1.SettingChange) error {
	for _, statement := range FormatStatements(changes) {
		_, err := conn.Exec(ctx, statement)
		// The second code is that of allow_alter_system = off.
		if pg.HasCode(err, pgerrcode.InsufficientPrivilege) || pg.HasCode(err, pgerrcode.FeatureNotSupported) {
			err = fmt.Errorf("%w: %w", ErrNotAllowed, err)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}
