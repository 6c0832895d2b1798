package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// checkGlobalWrites refuses to move a tenant from the home of the global tables while a trigger of its tables writes one.
func (r *run) checkGlobalWrites(ctx context.Context) (problems []*problem, err error) {
	if r.SourceSchema.GlobalHome != r.SourceName || r.IsRevert {
		return nil, nil
	}
	err = r.sessions.useSession(ctx, func(current session) error {
		// checkFence reports a missing function.
		var isInstalled bool
		if err := current.source.QueryRow(ctx, `SELECT to_regproc('cellshift.list_global_writers') IS NOT NULL`).Scan(&isInstalled); err != nil || !isInstalled {
			return err
		}
		var triggerName, tableName string
		rows, _ := current.source.Query(ctx, `SELECT * FROM cellshift.list_global_writers()`) // ForEachRow reports the error.
		_, err := pgx.ForEachRow(rows, []any{&triggerName, &tableName}, func() error {
			problems = append(problems, newBlocker("global-write",
				fmt.Sprintf("trigger %s writes global table %s, which is read-only on cell %s, so the tenant's writes would fail there", triggerName, tableName, r.TargetName),
				fmt.Sprintf("let the application make that write on the home instead; or, if no write of a moved tenant reaches it, run with `cellshift migrate`: COMMENT ON TRIGGER %s IS 'cellshift:no_global_writes'", triggerName)))
			return nil
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the triggers that write global tables: %w", err)
	}
	return problems, nil
}
