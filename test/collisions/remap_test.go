package collisions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const (
	remapDDL = `
		CREATE TABLE proj (id bigserial PRIMARY KEY, org int NOT NULL, name text, slug text GENERATED ALWAYS AS (id::text || name) STORED);
		CREATE TABLE issue (id serial PRIMARY KEY, proj int NOT NULL REFERENCES proj ON DELETE CASCADE, blocker int REFERENCES issue ON DELETE SET NULL, name text, UNIQUE (proj, name));
		CREATE TABLE detail (issue int PRIMARY KEY REFERENCES issue ON DELETE CASCADE, name text);
		CREATE TABLE tag (detail int REFERENCES detail ON DELETE CASCADE, name text, PRIMARY KEY (name, detail));
		CREATE TABLE upload (id bigint PRIMARY KEY, kind text, model text, name text);
		CREATE TABLE event (proj bigint NOT NULL, name text NOT NULL);`
	remapTenancy = orgTenancy + `
tables:
  proj: {column: org, remap: true}
  issue: {parent: {column: proj, table: proj}, remap: true}
  detail: {parent: {column: issue, table: issue}}
  tag: {parent: {column: detail, table: detail}}
  event: {parent: {column: proj, table: proj}}
  upload:
    remap: true
    any_of:
      - {parent: {column: model, table: proj}, when: {kind: Project}}
      - {parent: {column: model, table: issue}, when: {kind: Issue}}
references:
  - {from: event, column: proj, to: proj, dangling: true}
  - {from: upload, column: model, to: proj, when: {kind: Project}, dangling: true}
  - {from: upload, column: model, to: issue, when: {kind: Issue}, dangling: true}
`
)

// getSeedSQL adds projects with rows in every table. Names start with prefix.
func getSeedSQL(org, projectCount int, prefix string) string {
	return strings.NewReplacer("ORG", fmt.Sprint(org), "COUNT", fmt.Sprint(projectCount), "PREFIX", prefix).Replace(`
		INSERT INTO proj (org, name) SELECT ORG, 'PREFIX' || g FROM generate_series(1, COUNT) g;
		INSERT INTO issue (proj, name) SELECT id, name || '/' || g FROM proj, generate_series(1, 3) g WHERE name LIKE 'PREFIX%';
		UPDATE issue SET blocker = (SELECT min(id) FROM issue i WHERE i.proj = issue.proj) WHERE name LIKE 'PREFIX%';
		INSERT INTO detail SELECT id, name FROM issue WHERE name LIKE 'PREFIX%';
		INSERT INTO tag SELECT issue, name FROM detail WHERE name LIKE 'PREFIX%';
		INSERT INTO event SELECT id, name FROM proj, generate_series(1, 2) WHERE name LIKE 'PREFIX%';
		INSERT INTO upload SELECT (SELECT count(*) FROM upload) + 1000 + row_number() OVER (), * FROM (
			SELECT 'Project', id::text, name FROM proj WHERE name LIKE 'PREFIX%' UNION ALL SELECT 'Issue', id::text, name FROM issue WHERE name LIKE 'PREFIX%') r;`)
}

// listGraphQueries describes a tenant's rows, and every reference between them, by name alone.
func listGraphQueries(org int) []string {
	projects := fmt.Sprintf("(SELECT * FROM proj WHERE org = %d) p", org)
	issues := projects + " JOIN issue i ON i.proj = p.id"
	return []string{
		"SELECT name, slug = id || name, rank() OVER (ORDER BY id) FROM " + projects,
		"SELECT p.name, i.name, (SELECT name FROM issue WHERE id = i.blocker) FROM " + issues,
		"SELECT i.name, d.name, t.name FROM " + issues + " JOIN detail d ON d.issue = i.id LEFT JOIN tag t ON t.detail = d.issue",
		"SELECT p.name, e.name FROM " + projects + " JOIN event e ON e.proj = p.id",
		"SELECT p.name, u.name FROM " + projects + " JOIN upload u ON u.kind = 'Project' AND u.model = p.id::text",
		"SELECT i.name, u.name FROM " + issues + " JOIN upload u ON u.kind = 'Issue' AND u.model = i.id::text",
	}
}

var allTableQueries = []string{"TABLE proj", "TABLE issue", "TABLE detail", "TABLE tag", "TABLE upload", "TABLE event"}

func TestRemapShiftsEveryReference(t *testing.T) {
	t.Parallel()
	c := startCluster(t, remapDDL, getSeedSQL(1, 50, "a")+getSeedSQL(2, 20, "b"), getSeedSQL(9, 60, "z"), remapTenancy)
	source, target := c.GetAdminDSN(1), c.GetAdminDSN(2)
	residentRows, residentGraph := readRows(t, target, allTableQueries...), readRows(t, target, listGraphQueries(9)...)
	startMove := func(tenant string) {
		c.MustRun("move", "start", tenant, "--to", "cell-2", "--on-collision", "remap", "--cutover", "manual")
	}

	startMove("1")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
	c.MustRun("move", "abort", "1")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_ABORTED)
	require.Equal(t, residentRows, readRows(t, target, allTableQueries...))
	require.Empty(t, readRows(t, target, "TABLE cellshift.key_mapping"))

	startMove("1")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
	mapping := readRows(t, target, "TABLE cellshift.key_mapping")
	c.Kill("mover-1")
	pgtest.Exec(t, c.GetAppDSN(1), getSeedSQL(1, 5, "n")+`
		DELETE FROM proj WHERE name = 'a7'; UPDATE proj SET org = 2 WHERE name = 'a8'; UPDATE proj SET org = 1 WHERE name = 'b3';
		UPDATE tag SET name = 'renamed' WHERE name = 'a9/1'; DELETE FROM event WHERE name = 'a10';
		UPDATE upload SET kind = 'Project', model = '11' WHERE name = 'a12/1'`)
	c.StartAll()
	waitForValue(t, c, target, `SELECT EXISTS (SELECT FROM proj WHERE name = 'b3')`)
	c.MustRun("move", "verify", "1")

	// Verification finds and repairs a changed, a missing and an extra row, the last with an unshifted key.
	pgtest.Exec(t, target, `SET session_replication_role = replica; SET cellshift.mover = on; ALTER TABLE proj DISABLE TRIGGER USER;
		UPDATE proj SET name = 'corrupt' WHERE name = 'a20'; DELETE FROM proj WHERE name = 'a21'; INSERT INTO proj VALUES (65, 1, 'extra')`)
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("again.yaml", remapTenancy))
	waitForValue(t, c, target, `SELECT array_agg(name ORDER BY name) = '{a20,a21}' FROM proj WHERE name IN ('a20', 'a21', 'corrupt', 'extra')`)

	c.MustRun("move", "cutover", "1")
	require.Equal(t, readRows(t, source, listGraphQueries(1)...), readRows(t, target, listGraphQueries(1)...))
	require.Equal(t, mapping, readRows(t, target, "TABLE cellshift.key_mapping"))

	// A second tenant of the same cell needs no further range.
	startMove("2")
	c.WaitForPhase("2", cellshiftv1.Phase_PHASE_READY)
	c.MustRun("move", "cutover", "2")
	require.Equal(t, readRows(t, source, listGraphQueries(2)...), readRows(t, target, listGraphQueries(2)...))
	require.Len(t, readRows(t, target, "SELECT DISTINCT table_name, id_offset FROM cellshift.key_mapping"), 3)
	require.Subset(t, readRows(t, target, allTableQueries...), residentRows)
	require.Equal(t, residentGraph, readRows(t, target, listGraphQueries(9)...))

	pgtest.Exec(t, c.GetAppDSN(2), `UPDATE issue SET blocker = NULL WHERE name = 'a1/2'; DELETE FROM proj WHERE name = 'a2';
		INSERT INTO issue (proj, name) SELECT id, 'after' FROM proj WHERE name = 'a3'`)
	c.MustRun("move", "revert", "1")
	require.Equal(t, readRows(t, target, listGraphQueries(1)...), readRows(t, source, listGraphQueries(1)...))
	require.EqualValues(t, 3, pgtest.QueryValue[int32](t, source, `SELECT proj FROM issue WHERE name = 'after'`))
}

func TestKeyOutsideTheReservedRangeFailsTheMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, remapDDL, getSeedSQL(1, 5, "a"), getSeedSQL(9, 5, "z"), remapTenancy)
	residentRows := readRows(t, c.GetAdminDSN(2), allTableQueries...)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--on-collision", "remap", "--cutover", "manual")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
	id := pgtest.QueryValue[int64](t, c.GetAdminDSN(2), `SELECT id FROM proj WHERE name = 'a1'`)
	pgtest.Exec(t, c.GetAppDSN(1), fmt.Sprintf(`INSERT INTO proj VALUES (%d, 1, 'explicit')`, id))
	require.Contains(t, c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_FAILED).GetError(), fmt.Sprintf("key public.proj.id = %d appeared during the move", id))
	require.Equal(t, residentRows, readRows(t, c.GetAdminDSN(2), allTableQueries...))
}
