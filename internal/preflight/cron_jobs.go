package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// cronJobsName is the object of each job's name under allowed_differences.
	cronJobsName = "cron jobs"

	// cronDatabaseSQL returns the one database in which pg_cron keeps the jobs of the whole server, or NULL.
	// Reading cron.database_name needs a privilege that the cell's role lacks.
	cronDatabaseSQL = `SELECT coalesce((SELECT current_database() FROM pg_extension WHERE extname = 'pg_cron'),
		(SELECT min(datname) FROM pg_stat_activity WHERE backend_type IN ('pg_cron launcher', 'pg_cron_scheduler', 'pg_cron scheduler')))::text`
	// With row_security off, the query fails instead of omitting other roles' jobs. A command can hold a secret.
	cronJobsSQL = `SELECT coalesce(to_jsonb(job) ->> 'jobname', jobid::text), schedule, username, sha256(convert_to(command, 'UTF8'))::text
		FROM cron.job WHERE active AND database = $1 ORDER BY jobid`
)

// errCronJobsHidden is a cell's refusal to show its jobs.
var errCronJobsHidden = errors.New("cannot read cron.job")

type cronJob struct {
	Name, Schedule, Role, CommandHash string
}

// checkCronJobs refuses a job of pg_cron that only the source runs, since it would stop for the tenant at the cutover.
func (r *run) checkCronJobs(ctx context.Context) (problems []*problem, err error) {
	allowed := r.SourceSchema.AllowedDifferences
	if allowed.Matches(cronJobsName) {
		return nil, nil
	}
	var sourceJobs, targetJobs []cronJob
	err = r.sessions.useSession(ctx, func(current session) (err error) {
		if sourceJobs, err = listCronJobs(ctx, current.source, r.SourceName); len(sourceJobs) > 0 {
			targetJobs, err = listCronJobs(ctx, current.target, r.TargetName)
		}
		return err
	})
	if errors.Is(err, errCronJobsHidden) {
		return []*problem{newUndeclared("cron-job", err.Error(),
			fmt.Sprintf("let the role log in to that database, with BYPASSRLS, and run there: GRANT USAGE ON SCHEMA cron TO ROLE; or add %q to allowed_differences in the tenancy file", cronJobsName),
			tenancy.NewListDeclaration(tenancy.AllowedDifferencesKey, cronJobsName, "Every cell has the pg_cron jobs that tenants need."))}, nil
	} else if err != nil {
		return nil, err
	}
	for _, job := range sourceJobs {
		name := cronJobsName + ": " + job.Name
		if !allowed.Matches(name) && !slices.ContainsFunc(targetJobs, func(other cronJob) bool { other.Name = job.Name; return other == job }) {
			problems = append(problems, newUndeclared("cron-job",
				fmt.Sprintf("pg_cron job %s of cell %s has no active job with the same schedule, role and command on cell %s, so it would stop for the tenant", job.Name, r.SourceName, r.TargetName),
				fmt.Sprintf("schedule each job on cell %s too, or list it under allowed_differences in the tenancy file", r.TargetName),
				tenancy.NewListDeclaration(tenancy.AllowedDifferencesKey, name, "No tenant depends on this job, or each cell has a variant of it.")))
		}
	}
	return problems, nil
}

// listCronJobs returns the active jobs that run in the database of conn.
func listCronJobs(ctx context.Context, conn *pgx.Conn, cell domain.CellName) ([]cronJob, error) {
	var cronDatabase *string
	var database string
	if err := conn.QueryRow(ctx, cronDatabaseSQL+", current_database()::text").Scan(&cronDatabase, &database); err != nil || cronDatabase == nil {
		return nil, err
	}
	config := conn.Config()
	pg.SelectOtherDatabase(&config.Config, *cronDatabase)
	var jobs []cronJob
	cronConn, err := pg.ConnectConfig(ctx, config)
	if err == nil {
		defer pg.Close(cronConn)
		rows, _ := cronConn.Query(ctx, cronJobsSQL, database) // CollectRows reports the error.
		jobs, err = pgx.CollectRows(rows, pgx.RowToStructByPos[cronJob])
	}
	switch {
	case pg.HasCode(err, pgerrcode.UndefinedTable): // The library is loaded, without the extension.
		return nil, nil
	case pg.HasCode(err, pgerrcode.InsufficientPrivilege, pgerrcode.InvalidAuthorizationSpecification):
		return nil, fmt.Errorf("role %s %w in database %s of cell %s, so a job could stay behind: %w", config.User, errCronJobsHidden, *cronDatabase, cell, err)
	case err != nil:
		return nil, fmt.Errorf("read the pg_cron jobs of cell %s: %w", cell, err)
	}
	return jobs, nil
}
