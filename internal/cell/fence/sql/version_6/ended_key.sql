-- A record with the cause ended_key has the name of a column that children reference, and its former value, as its key.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = 'cellshift.boundary_write'::regclass AND conname = 'boundary_write_cause') THEN
        ALTER TABLE cellshift.boundary_write DROP CONSTRAINT boundary_write_cause_check,
            ADD CONSTRAINT boundary_write_cause CHECK (cause IN ('referrer', 'unowned', 'own_change', 'other_change', 'ended_key'));
    END IF;
END $$;
