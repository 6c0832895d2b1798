-- Target: the imports that format version 2 has begun. They have no ledger, and have not passed the later preflight checks.
DO $$ BEGIN
    IF to_regclass('cellshift.inherited_import') IS NULL THEN
        CREATE TABLE cellshift.inherited_import (tenant text COLLATE "C" PRIMARY KEY);
        INSERT INTO cellshift.inherited_import SELECT tenant FROM cellshift.ownership JOIN cellshift.lease USING (tenant)
        WHERE state = 'importing' AND NOT has_retained_rows AND NOT EXISTS (SELECT FROM cellshift.target_ledger WHERE target_ledger.tenant = ownership.tenant);
    END IF;
END $$;
