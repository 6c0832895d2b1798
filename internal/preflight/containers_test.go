package preflight

import "testing"

func TestSchemaOfATenantIsNotLeftBehind(t *testing.T) {
	t.Parallel()
	const ddl = `ALTER TABLE orgs ADD name text; CREATE SCHEMA tenant_1; CREATE TABLE tenant_1.notes (id int PRIMARY KEY, org int);
		CREATE SCHEMA billing; CREATE TABLE billing.rates (id int PRIMARY KEY)`
	cells := scenario{ddl: ddl, rules: "billing.rates: local", sourceSQL: `UPDATE orgs SET name = 'billing' WHERE id = 1`}
	requireBlockers(t, runPlan(t, cells.createRequest(t)))

	cells.rules += ", tenant_1.notes: local"
	request := cells.createRequest(t)
	requireBlockers(t, runPlan(t, request), `schema tenant_1 on cell cell-1 is named after column id of tenant "1"`)
	request.SourceSchema.AllowedDifferences = []string{"schema tenant_1: tenant rows"}
	requireBlockers(t, runPlan(t, request))
}
