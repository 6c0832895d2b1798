package global

import (
	"context"
	"errors"
	"maps"
	"slices"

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

// prepareSettings sets the fields settings and lacksSetting of deletions.
func (batch *batch) prepareSettings(deletions []*deletion) error {
	if slices.ContainsFunc(deletions, func(current *deletion) bool { return current.lacksAny(batch.definedSettings) }) {
		return errDefinedSetting
	}
	statements := sliceutil.GroupBy(deletions, (*deletion).getStatementID)
	for _, statement := range statements {
		settings := map[string]string{}
		for _, current := range statement {
			current.settings = settings
			for name, value := range current.Settings {
				if value != nil {
					settings[name], batch.definedSettings[name] = *value, true
				}
			}
		}
	}
	for _, statement := range statements {
		lacksSetting := slices.ContainsFunc(statement, func(current *deletion) bool { return current.lacksAny(batch.definedSettings) })
		for _, current := range statement {
			current.lacksSetting = lacksSetting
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
