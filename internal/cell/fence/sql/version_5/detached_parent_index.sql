-- Without statistics, a probe for one key could choose an index on (tenant, relation), and read all of that table's keys.
DO $$ BEGIN
    IF to_regclass('cellshift.detached_parent_tenant_relation_key_idx') IS NULL THEN
        DROP INDEX IF EXISTS cellshift.detached_parent_tenant_relation_idx;
        CREATE INDEX detached_parent_tenant_relation_key_idx ON cellshift.detached_parent (tenant, relation, key);
    END IF;
END $$;
