package idrange

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func TestSharesStayWithinDependentObjectsOrReportThem(t *testing.T) {
	t.Parallel()
	const (
		noLimit       = math.MaxInt64
		partitionsDDL = `DROP TABLE items; CREATE TABLE items (id bigserial, org_id bigint) PARTITION BY RANGE (id); CREATE TABLE items_1 PARTITION OF items FOR VALUES FROM (0) TO (5000000);`
		numberDDL     = `ALTER TABLE items ADD number `
	)
	for name, testCase := range map[string]struct {
		ddl             string
		expectedLimit   int64
		expectedHazards []string
	}{
		"harmless": {`ALTER TABLE items ADD parent bigint, ADD name text, ADD CHECK (id > 0 AND id <> parent), ADD CHECK (parent IS NULL OR parent < id),
			ADD slug text GENERATED ALWAYS AS (id::text || '-' || name) STORED, ADD bucket int GENERATED ALWAYS AS (id % 16) STORED,
			ADD code text GENERATED ALWAYS AS (lpad(org_id::text, 4, '0')) STORED; CREATE VIEW listed AS SELECT id, lpad(name, 4) FROM items`, noLimit, nil},
		"generated lpad":    {numberDDL + `text GENERATED ALWAYS AS ('INV-' || lpad(id::text, 6, '0')) STORED`, 999_999, nil},
		"bit mask":          {numberDDL + `smallint GENERATED ALWAYS AS (id & 15) STORED`, noLimit, []string{"table column public.items.number"}},
		"quotient":          {numberDDL + `varchar(9) GENERATED ALWAYS AS ('B-' || id / 1000000) STORED`, noLimit, []string{"table column public.items.number"}},
		"padded shift":      {numberDDL + `text GENERATED ALWAYS AS (lpad((id >> 20)::text, 6, '0')) STORED`, noLimit, []string{"table column public.items.number"}},
		"generated integer": {numberDDL + `int GENERATED ALWAYS AS (id) STORED`, math.MaxInt32, nil},
		"to_char":           {numberDDL + `text DEFAULT to_char(nextval('items_id_seq'), '"R90-"FM000,000')`, 999_999, nil},
		"varchar":           {numberDDL + `varchar(10) DEFAULT 'INV-' || nextval('items_id_seq')`, 999_999, nil},
		"check":             {`ALTER TABLE items ADD CHECK (id BETWEEN 1 AND 99999)`, 99_999, nil},
		"compared check":    {`ALTER TABLE items ADD is_system boolean, ADD CONSTRAINT reserved CHECK (is_system = (id < 100) AND (id < 100) = is_system)`, noLimit, []string{"table constraint reserved on public.items"}},
		"domain":            {`CREATE DOMAIN item_key AS bigint CHECK (VALUE < 5000000000); ALTER TABLE items ALTER id TYPE item_key`, 4_999_999_999, nil},
		"referencing check": {`CREATE TABLE parts (org_id bigint, item bigint REFERENCES items CHECK (item < 70000))`, 69_999, nil},
		"partitions":        {partitionsDDL, 4_999_999, []string{"table public.items"}},
		"default partition": {partitionsDDL + `CREATE TABLE items_2 PARTITION OF items DEFAULT`, noLimit, nil},
		"open partition":    {partitionsDDL + `CREATE TABLE items_2 PARTITION OF items FOR VALUES FROM (5000000) TO (MAXVALUE)`, noLimit, nil},
		"own MAXVALUE":      {partitionsDDL + `ALTER SEQUENCE items_id_seq MAXVALUE 4000000`, 4_000_000, nil},
		"opaque check":      {`ALTER TABLE items ADD CONSTRAINT short CHECK (length(id::text) < 18)`, noLimit, []string{"table constraint short on public.items"}},
		"opaque column":     {numberDDL + `text GENERATED ALWAYS AS (right('000000' || id::text, 6)) STORED`, noLimit, []string{"table column public.items.number"}},
		"view":              {`CREATE VIEW listed AS SELECT lpad(id::text, 6, '0') FROM items`, noLimit, []string{"view public.listed"}},
		"trigger": {`CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM LPAD(CAST(NEW.id AS text), 6); RETURN NEW; END';
			CREATE TRIGGER set_number BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION set_number()`, noLimit, []string{"function public.set_number()"}},
		"function": {`CREATE FUNCTION get_number() RETURNS text LANGUAGE sql AS $$SELECT to_char(nextval('items_id_seq'), '0000')$$`, noLimit, []string{"function public.get_number()"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, wideDDL+testCase.ddl, "a", "b")
			schema := f.loadSchema("a")
			hazards, err := ListJumpHazards(t.Context(), "a", f.cells["a"], schema)
			require.NoError(t, err)
			require.ElementsMatch(t, testCase.expectedHazards, sliceutil.Map(hazards, func(hazard JumpHazard) string { return hazard.Object }))
			schema.AllowedSequenceJumps = tenancy.Patterns{"public.items_id_seq"}
			hazards, err = ListJumpHazards(t.Context(), "a", f.cells["a"], schema)
			require.NoError(t, err)
			require.Empty(t, hazards)

			f.assignIDRanges("b", "a")
			f.prepareMove("a", "b")
			f.requireDisjointIDs("items", 10)
			lastValue := f.queryInteger("b", `SELECT seqmax FROM pg_sequence WHERE seqrelid = 'items_id_seq'::regclass`)
			require.LessOrEqual(t, lastValue, testCase.expectedLimit)
			require.Greater(t, lastValue, min(testCase.expectedLimit/narrowGapDivisor, minWideGap), "the limit is too low")
		})
	}
}

func TestCellStoresAllowedSequenceJumps(t *testing.T) {
	t.Parallel()
	f := newFleet(t, wideDDL, "a")
	f.assignIDRanges("a")
	schema := f.loadSchema("a")
	schema.AllowedSequenceJumps = tenancy.Patterns{"public.invoice_*"}
	require.NoError(t, AssignIDRanges(t.Context(), f.store, "a", f.cells, schema))
	const matchSQL = `SELECT count(*) FROM cellshift.sequence_setting WHERE 'public.invoice_id_seq' LIKE ANY (allowed_jumps)`
	require.EqualValues(t, 1, f.queryInteger("a", matchSQL))
	f.assignIDRanges("a")
	require.Zero(t, f.queryInteger("a", matchSQL))
}
