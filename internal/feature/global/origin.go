package global

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cellshift/cellshift/internal/cell/replorigin"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// A consumer of the log gets each change of a global row from the home, so a replica's has a replication origin. A deletion's referential
// actions and triggers run on no other cell, and have none. Neither has the commit, for which a consumer would skip the whole transaction.

const (
	// minOriginCapacity leaves the moves some origins beside the replicator's.
	minOriginCapacity = 4
	originRetryDelay  = time.Second
	// needsOriginSQL also takes a publication as a consumer's, whose slot can be on a standby. A server has few origins, so a cell without either uses none.
	needsOriginSQL = `SELECT has_function_privilege('pg_replication_origin_session_reset()', 'EXECUTE') AND has_function_privilege('pg_replication_origin_session_is_setup()', 'EXECUTE')
		AND (EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND NOT starts_with(slot_name, 'cellshift'))
			OR EXISTS (SELECT FROM pg_publication WHERE pubname <> 'cellshift'))`
)

// reserveOrigin gives the replica's session an origin, if the cell needs one. Tenants wait for the replica, so it continues if none is free.
func (worker *replicator) reserveOrigin(ctx context.Context) error {
	if worker.hasOrigin || time.Now().Before(worker.originRetryAt) {
		return nil
	}
	var isNeeded bool
	if err := worker.replica.QueryRow(ctx, needsOriginSQL).Scan(&isNeeded); err != nil || !isNeeded {
		return err
	}
	isFirstAttempt := worker.originRetryAt.IsZero()
	worker.originRetryAt = time.Now().Add(originRetryDelay)
	if capacity, err := replorigin.GetOriginCapacity(ctx, worker.replica); err != nil || capacity < minOriginCapacity {
		return err
	}
	name, err := replorigin.SetUpOrigin(ctx, worker.replica)
	if errors.Is(err, pg.ErrSessionLimit) {
		if isFirstAttempt {
			slog.Warn("the global tables are written without a replication origin until one is free", "cell", worker.Replica.Name, "error", err)
		}
		return nil
	} else if err != nil || name == "" {
		return err
	}
	_, err = worker.replica.Exec(ctx, `SELECT set_config('cellshift.global_origin', $1, false), pg_replication_origin_session_reset()`, name)
	worker.hasOrigin = err == nil
	return err
}

// switchOrigin decides whether the replica's next writes have the reserved origin. No rollback undoes that.
func (worker *replicator) switchOrigin(ctx context.Context, isEnabled bool) (err error) {
	if worker.hasOrigin {
		_, err = worker.replica.Exec(ctx, `SELECT cellshift.switch_global_origin($1)`, isEnabled)
	}
	return err
}

// listOriginTriggers returns those that enable the origin just for the deletion of a row of table, which is global, on a replica.
func (application applicationTriggers) listOriginTriggers(table *tenancy.Table) []trigger {
	if len(listReferrers(table)) == 0 {
		return nil
	}
	events := []string{"DELETE"}
	beforeRow := triggerGroup{IsBefore: true, IsRow: true, Events: events}
	triggers := []trigger{beforeRow.newTrigger(table, application.getClosingPrefix()+"origin_", "PERFORM cellshift.switch_global_origin(true);")}
	for _, group := range []triggerGroup{beforeRow, {IsRow: true, Events: events}, {IsBefore: true, Events: events}} {
		triggers = append(triggers, group.newTrigger(table, openingTriggerPrefix+"origin_", "PERFORM cellshift.switch_global_origin(false);"))
	}
	return triggers
}
