-- The records in earlier_transaction. That of an export is valid while the tenant has not been active, and that of an
-- import while has_import has not been false: begin_export and refresh_import_flag delete them.

-- Keeps a record of the same epoch, timeline and triggers. An export that began with an activation inherits the record of
-- its import, since which the tenant has been in the filter, and no transaction has passed its read guard unmarked.
CREATE OR REPLACE FUNCTION cellshift.record_earlier_transactions(tenant_key text, for_import boolean, new_epoch bigint, new_version text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    inherited text[] := (SELECT identifiers FROM cellshift.earlier_transaction WHERE tenant = tenant_key AND is_import AND NOT for_import
        AND (epoch, timeline, trigger_version) = (new_epoch - 1, cellshift.get_timeline(), new_version));
BEGIN
    -- The state is checked before the transactions are listed, so a delayed call stores no list that is too short.
    PERFORM cellshift.lock_filter();
    IF (CASE WHEN for_import THEN cellshift.is_import_expected(tenant_key, new_epoch)
        ELSE EXISTS (SELECT FROM cellshift.ownership WHERE tenant = tenant_key AND state = 'exporting' AND epoch = new_epoch) END) THEN
        PERFORM pg_stat_clear_snapshot();
        INSERT INTO cellshift.earlier_transaction AS recorded
        VALUES (tenant_key, for_import, new_epoch, cellshift.get_timeline(), new_version, coalesce(inherited, ARRAY(SELECT identifier FROM cellshift.open_transaction)))
        ON CONFLICT (tenant, is_import) DO UPDATE
        SET epoch = excluded.epoch, timeline = excluded.timeline, trigger_version = excluded.trigger_version, identifiers = excluded.identifiers
        WHERE (recorded.epoch, recorded.timeline, recorded.trigger_version) IS DISTINCT FROM (excluded.epoch, excluded.timeline, excluded.trigger_version);
    END IF;
END $$;

-- True if the tenant is importing at import_epoch, or will be after the cutover that expect_import has announced.
CREATE OR REPLACE FUNCTION cellshift.is_import_expected(tenant_key text, import_epoch bigint) RETURNS boolean
LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM cellshift.ownership WHERE tenant = tenant_key AND (state = 'importing' AND epoch = import_epoch
        OR state IN ('exporting', 'sealed') AND epoch = import_epoch - 1
            AND EXISTS (SELECT FROM cellshift.earlier_transaction WHERE tenant = tenant_key AND is_import AND epoch = import_epoch)))
$$;

CREATE OR REPLACE FUNCTION cellshift.expect_import(tenant_key text, import_epoch bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.lock_filter();
    DELETE FROM cellshift.earlier_transaction WHERE tenant = tenant_key AND is_import AND NOT cellshift.is_import_expected(tenant, epoch);
    INSERT INTO cellshift.earlier_transaction (tenant, is_import, epoch) VALUES (tenant_key, true, import_epoch) ON CONFLICT DO NOTHING;
    PERFORM cellshift.refresh_import_flag();
END $$;
