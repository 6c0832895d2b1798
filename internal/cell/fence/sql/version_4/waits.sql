-- The waits for assignments, sign-ups and released keys list open_transaction, and store nothing.
DROP VIEW IF EXISTS cellshift.checked_sign_up;
DROP FUNCTION IF EXISTS cellshift.advance_assignments(text, integer), cellshift.prune_released_keys();
DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.assignment_request'::regclass AND attname = 'blockers') THEN
        ALTER TABLE cellshift.assignment_request DROP COLUMN blockers;
    END IF;
END $$;
