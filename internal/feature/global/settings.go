package global

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// A replica repeats a deletion with the custom settings of the home's session that its triggers read.
// PostgreSQL cannot remove a custom setting from a session: once it is assigned, it reads as '' instead of NULL.

// loggedSettings has the settings of a tombstone by name, with nil for one that its session lacked.
type loggedSettings map[string]*string

// errDefinedSetting ends the replicator's sessions, without a report.
var errDefinedSetting = errors.New("the replica's session has a custom setting that a deletion's session lacked")

// statementID identifies a statement of the home. Concurrent transactions can have the same number.
type statementID struct {
	number        int64
	transactionID string
}

func (current *deletion) getStatementID() statementID {
	return statementID{current.DeletionNumber, current.TransactionID}
}

// lacksAny is true if the deletion's session lacked one of names.
func (current *deletion) lacksAny(names map[string]bool) bool {
	for name, value := range current.Settings {
		if value == nil && names[name] {
			return true
		}
	}
	return false
}

// defaultSetting is a value that a server, a database or a role gives a custom setting.
type defaultSetting struct{ Name, Value string }

// listDefaultSettingsSQL puts a role's values last.
const listDefaultSettingsSQL = `
	SELECT name, current_setting(name, true) FROM unnest($1::text[]) AS name WHERE current_setting(name, true) <> ''
	UNION ALL SELECT lower(split_part(entry, '=', 1)), substr(entry, strpos(entry, '=') + 1) FROM pg_db_role_setting, unnest(setconfig) AS entry
	WHERE setrole <> 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND lower(split_part(entry, '=', 1)) = ANY ($1)`

// mapDefaultSettings returns the replica's default for each of the home's that deletions can have used. Cells can differ in those on purpose.
func (batch *batch) mapDefaultSettings(ctx context.Context, deletions []*deletion) (map[defaultSetting]string, error) {
	var names []string
	for _, current := range deletions {
		names = sliceutil.AppendDistinct(names, slices.Collect(maps.Keys(current.Settings))...)
	}
	if len(names) == 0 {
		return map[defaultSetting]string{}, nil
	}
	listDefaults := func(conn *pgx.Conn) ([]defaultSetting, error) {
		rows, _ := conn.Query(ctx, listDefaultSettingsSQL, names) // CollectRows reports the error.
		return pgx.CollectRows(rows, pgx.RowToStructByPos[defaultSetting])
	}
	homeDefaults, homeError := listDefaults(batch.home)
	replicaDefaults, replicaError := listDefaults(batch.replica)
	replacements := map[defaultSetting]string{}
	for _, home := range homeDefaults {
		for _, replica := range replicaDefaults {
			if replica.Name == home.Name && !slices.Contains(replicaDefaults, home) {
				replacements[home] = replica.Value
			}
		}
	}
	return replacements, errors.Join(homeError, replicaError)
}

// prepareSettings sets the field settings of deletions.
func (batch *batch) prepareSettings(ctx context.Context, deletions []*deletion) error {
	if slices.ContainsFunc(deletions, func(current *deletion) bool { return current.lacksAny(batch.definedSettings) }) {
		return errDefinedSetting
	}
	replacements, err := batch.mapDefaultSettings(ctx, deletions)
	if err != nil {
		return err
	}
	for _, statement := range sliceutil.GroupBy(deletions, (*deletion).getStatementID) {
		settings := map[string]string{}
		for _, current := range statement {
			current.settings = settings
			for name, value := range current.Settings {
				if value != nil {
					settings[name], batch.definedSettings[name] = cmp.Or(replacements[defaultSetting{name, *value}], *value), true
				}
			}
		}
	}
	return nil
}

// switchSettings makes later triggers run with the settings of next. The deferred triggers of earlier deletions run first, with their own.
func (batch *batch) switchSettings(ctx context.Context, next *deletion) (err error) {
	if batch.settings != nil && !maps.Equal(batch.settings, next.settings) {
		err = batch.runDeferredTriggers(ctx, next.table)
	}
	batch.settings = next.settings
	return err
}

func (batch *batch) runDeferredTriggers(ctx context.Context, table *table) error {
	return batch.runInOriginRole(ctx, table, "SET CONSTRAINTS ALL IMMEDIATE")
}
