package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestServerLocalValuesNeedADeclaration(t *testing.T) {
	t.Parallel()
	request := scenario{
		rules: "jobs: local",
		ddl: `CREATE DOMAIN log_position AS pg_lsn; CREATE SEQUENCE ring CYCLE;
			CREATE TABLE events (id bigserial PRIMARY KEY, org int, slot int DEFAULT nextval('ring'), number int GENERATED ALWAYS AS IDENTITY (CYCLE),
				transaction_id xid8, positions log_position[], writer bigint DEFAULT txid_current(), doubled bigint GENERATED ALWAYS AS (org * 2) STORED, audit_id bigint);
			CREATE FUNCTION set_audit_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.audit_id := TXID_CURRENT(); RETURN NEW; END';
			CREATE FUNCTION skip_own_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN OLD.xmin <> pg_current_xact_id()::xid THEN NEW END; END';
			CREATE TRIGGER audit BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION set_audit_id();
			CREATE TRIGGER skip BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION skip_own_rows();
			CREATE TABLE jobs (id int GENERATED ALWAYS AS IDENTITY (CYCLE), transaction_id xid8)`,
	}.createRequest(t)
	require.ElementsMatch(t, []string{`- "sequence public.ring"`, `- "sequence public.events_number_seq"`, `- "column public.events.transaction_id"`,
		`- "column public.events.positions"`, `- "column public.events.writer"`, `- "function public.set_audit_id()"`,
	}, listDeclaredEntries(runPlan(t, request).GetProblems()))

	request.SourceSchema.ServerLocalValues = tenancy.Patterns{"sequence *", "column public.events.*"}
	requireBlockers(t, runPlan(t, request), "function public.set_audit_id() stores transaction IDs")
	request.IsRevert = true
	requireBlockers(t, runPlan(t, request))
}
