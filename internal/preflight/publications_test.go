package preflight

import (
	"testing"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestPublicationThatRefusesTheMoversWrites(t *testing.T) {
	t.Parallel()
	request := scenario{ddl: `CREATE TABLE audit_log (org int, body text);
		CREATE TABLE notes (id int PRIMARY KEY, org int);
		CREATE TABLE tokens (token text NOT NULL UNIQUE, org int);
		CREATE TABLE events (org int) PARTITION BY LIST (org); CREATE TABLE events_other PARTITION OF events DEFAULT`}.createRequest(t)
	for _, step := range []struct {
		publication string
		expected    []string
	}{
		{"FOR ALL TABLES", []string{"audit_log", "tokens", "events_other"}},
		{"FOR ALL TABLES WITH (publish = 'insert')", nil},
		{"FOR ALL TABLES WITH (publish = 'update')", []string{"tokens"}},
		{"FOR TABLE events WITH (publish_via_partition_root)", []string{"events_other"}},
		{"FOR TABLE notes WHERE (org = 9)", []string{"notes"}},
		{"FOR TABLE notes WHERE (id > 0)", nil},
	} {
		pgtest.Exec(t, request.Target, "CREATE PUBLICATION capture "+step.publication)
		requireBlockers(t, runPlan(t, request), step.expected...)
		pgtest.Exec(t, request.Target, "DROP PUBLICATION capture")
	}
	pgtest.Exec(t, request.Source, "CREATE PUBLICATION capture FOR TABLE audit_log")
	requireBlockers(t, runPlan(t, request), "cell cell-1 prevents the mover's writes to table public.audit_log")
	pgtest.Exec(t, request.Source, "ALTER TABLE audit_log REPLICA IDENTITY FULL")
	requireBlockers(t, runPlan(t, request))
}
