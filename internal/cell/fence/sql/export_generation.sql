-- Lets a write of an exporting tenant omit the query for its state.
--
-- is_exporting_at(tenant, generation) is a constant in cached plans: the tenants that were exporting at one value of the sequence
-- export_generation. Any change of such a tenant's row advances the sequence before it commits, and a sequence has no snapshot.
-- So the predicate is never wrongly true for the current value, however old the plan is. Until its next refresh, writes use the query.

-- The timeline cannot change under a session that can write, so its plans may have it as a constant.
CREATE OR REPLACE FUNCTION cellshift.get_writer_timeline() RETURNS integer
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN cellshift.get_timeline();
END $$;

-- The keys of warm_cutover_plans. They must not end the generation just before a cutover, so the predicate never has them.
CREATE OR REPLACE FUNCTION cellshift.is_warm_up_key(tenant text) RETURNS boolean
LANGUAGE sql IMMUTABLE RETURN starts_with(tenant COLLATE "C", 'cellshift/');

CREATE OR REPLACE FUNCTION cellshift.advance_export_generation() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    FOUND := CASE WHEN OLD.state = 'exporting' AND NOT cellshift.is_warm_up_key(OLD.tenant) THEN nextval('cellshift.export_generation') END IS NULL;
    RETURN NULL;
END $$;

-- It must fire after the row has its xmax.
CREATE OR REPLACE TRIGGER advance_export_generation AFTER UPDATE OR DELETE ON cellshift.ownership
    FOR EACH ROW EXECUTE FUNCTION cellshift.advance_export_generation();
ALTER TABLE cellshift.ownership ENABLE ALWAYS TRIGGER advance_export_generation;

CREATE OR REPLACE FUNCTION cellshift.refresh_exporting_tenants() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    generation bigint;
    current_timeline integer := cellshift.get_timeline();
BEGIN
    PERFORM cellshift.lock_filter();
    -- The rows must be read after this. A concurrent change has then set its row's xmax, or will advance the sequence.
    generation := pg_sequence_last_value('cellshift.export_generation');
    PERFORM cellshift.define_predicate('cellshift.is_exporting_at(text, bigint)', (
        SELECT CASE count(*) WHEN 0 THEN 'false' ELSE concat('cellshift.get_writer_timeline() OPERATOR(pg_catalog.=) ', current_timeline,
            ' AND $2 OPERATOR(pg_catalog.=) ', quote_nullable(generation::text), '::pg_catalog.int8 AND pg_catalog.jsonb_exists(', quote_literal(jsonb_object_agg(tenant, true)::text), ', $1)') END
        FROM cellshift.ownership WHERE state = 'exporting' AND xmax = '0'::xid AND timeline IN (0, current_timeline) AND NOT cellshift.is_warm_up_key(tenant)));
END $$;
