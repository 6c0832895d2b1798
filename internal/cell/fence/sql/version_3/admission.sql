-- The generation of each bucket of tenants: the ID of the last transaction that has added one of them to the filter.
CREATE TABLE IF NOT EXISTS cellshift.admission_generation (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    generations bigint[] NOT NULL
);

-- While generation is that of the tenant's lease, a seal can follow, so each guard must read the tenant's row.
CREATE TABLE IF NOT EXISTS cellshift.cutover_announcement (
    tenant text COLLATE "C" PRIMARY KEY,
    generation bigint NOT NULL
);

-- A parameter of this domain makes its statement's cached plan current, also in an open transaction. PostgreSQL checks domains before
-- the plan, and processes invalidations whenever it takes a lock that the transaction does not hold. The function locks and
-- unlocks OID 1, which names no relation, so no transaction can hold that lock.
DO $$
BEGIN
    IF to_regtype('cellshift.checked_generation') IS NULL THEN
        CREATE DOMAIN cellshift.checked_generation AS bigint CHECK (pg_relation_is_updatable('1'::regclass, false) IS NOT NULL);
    END IF;
END $$;
