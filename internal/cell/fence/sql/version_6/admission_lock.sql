-- The backends whose routers guard every statement from now on, although an open transaction can hold an admission lock: see admission_lock.sql.
CREATE TABLE IF NOT EXISTS cellshift.guarded_backend (
    pid integer PRIMARY KEY,
    start_time timestamptz NOT NULL
);

-- A parameter of this domain takes the admission lock of the tenant that it names. It then processes invalidations, as checked_generation does.
DO $$
BEGIN
    IF to_regtype('cellshift.locked_tenant') IS NULL THEN
        CREATE DOMAIN cellshift.locked_tenant AS text COLLATE "C"
            CHECK (pg_advisory_xact_lock_shared(1129533525, hashtext(VALUE)) IS NOT NULL AND pg_relation_is_updatable('1'::regclass, false) IS NOT NULL);
    END IF;
END $$;
