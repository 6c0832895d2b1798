-- Orders row versions against a tenant's seal. A frozen row keeps its 32-bit xmin, which can be of any age.

-- The latest transaction that can have written a visible row with row_xmin. The margin is for this transaction, which can be newer than its snapshot.
CREATE OR REPLACE FUNCTION cellshift.find_latest_writer(row_xmin xid) RETURNS xid8
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    reference bigint := pg_snapshot_xmax(pg_current_snapshot())::text::bigint + 16777216;
BEGIN
    RETURN greatest(0, reference - ((reference - row_xmin::text::bigint) & 4294967295))::text::xid8;
END $$;

CREATE OR REPLACE FUNCTION cellshift.record_seal_transaction() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO cellshift.seal_transaction VALUES (NEW.tenant, cellshift.widen_xid(NEW.xmin)) ON CONFLICT (tenant) DO UPDATE SET seal_xid = excluded.seal_xid;
    RETURN NULL;
END $$;

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cellshift.seal_counter'::regclass AND tgname = 'record_seal_transaction') THEN
        CREATE TRIGGER record_seal_transaction AFTER UPDATE ON cellshift.seal_counter FOR EACH ROW EXECUTE FUNCTION cellshift.record_seal_transaction();
        ALTER TABLE cellshift.seal_counter ENABLE ALWAYS TRIGGER record_seal_transaction;
    END IF;
END $$;

-- The seals of earlier releases.
INSERT INTO cellshift.seal_transaction
SELECT tenant, seal_xid FROM cellshift.seal_counter, cellshift.find_latest_writer(xmin) AS seal_xid
WHERE seal_count > 0 AND seal_xid < pg_snapshot_xmax(pg_current_snapshot()) ON CONFLICT DO NOTHING;

-- NULL without a seal, and after a restore from pg_dump, which writes all rows again in the order of their tables.
CREATE OR REPLACE FUNCTION cellshift.find_seal_xid(tenant_key text) RETURNS xid8
LANGUAGE sql STABLE RETURN (
    SELECT seal_xid FROM cellshift.seal_transaction JOIN cellshift.seal_counter USING (tenant) WHERE tenant = tenant_key COLLATE "C" AND seal_xid::xid = seal_counter.xmin);
