package main

import (
	"context"
	"fmt"
)

// rowDelayVersion is the row of schema_migrations, a table that does not move, which enables the delay without DDL.
const rowDelayVersion = "row-delay"

// addRowDelay makes a replication session sleep for each row that it inserts into or updates in the largest table, after enableRowDelay.
// The function belongs to the superuser, so that the tenancy file needs no trusted_owners.
func (run *run) addRowDelay(ctx context.Context) error {
	if run.config.RowDelay == 0 {
		return nil
	}
	return run.executeOnCells(ctx, fmt.Sprintf(`
		CREATE FUNCTION public.wait_for_disk() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
			IF pg_catalog.current_setting('session_replication_role') = 'replica' THEN
				PERFORM pg_catalog.pg_sleep(%f) FROM public.schema_migrations WHERE version = '%s';
			END IF;
			RETURN true;
		END $$;
		ALTER TABLE public.%s ADD CHECK (public.wait_for_disk())`, run.config.RowDelay.Seconds(), rowDelayVersion, run.dataset.GetLargestTableName()))
}

func (run *run) enableRowDelay(ctx context.Context) error {
	if run.config.RowDelay == 0 {
		return nil
	}
	return run.executeOnCells(ctx, "INSERT INTO public.schema_migrations VALUES ('"+rowDelayVersion+"') ON CONFLICT DO NOTHING")
}
