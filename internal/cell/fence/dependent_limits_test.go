package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeOfNewColumnFitsItsDependentObjects(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable)
	f.execute(f.admin, "UPDATE cellshift.sequence_setting SET cell_index = 1")
	for _, definition := range []string{"number text GENERATED ALWAYS AS (lpad(id::text, 6, '0')) STORED", "CHECK (id < 1000000)"} {
		f.execute(f.app, dropInvoiceTable+"CREATE TABLE invoice (id bigserial PRIMARY KEY, org_id bigint, "+definition+");"+invoiceInsert)
		require.Equal(t, "true", f.queryText(f.app, "SELECT (seqmin > 1 AND seqmax < 1000000)::text FROM pg_sequence WHERE seqrelid = 'invoice_id_seq'::regclass"), definition)
	}
}

func TestDeclarationLiftsLimitOfNewColumn(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable)
	f.execute(f.admin, "UPDATE cellshift.sequence_setting SET allowed_jumps = '{public.invoice%}'")
	f.execute(f.app, `CREATE TABLE invoice (id bigserial, org_id bigint, number text GENERATED ALWAYS AS (lpad(id::text, 4, '0')) STORED);
		INSERT INTO invoice (org_id) SELECT 1 FROM generate_series(1, 100)`)
}
