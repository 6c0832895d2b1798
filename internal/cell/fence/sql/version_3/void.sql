-- Target: voided_attempt is the highest attempt that can no longer be activated, and is never lowered.
-- begun_attempt is the highest attempt of this import that the source may have sealed, and
-- begun_incarnation is the result of get_incarnation when it was first recorded.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS voided_attempt bigint,
    ADD COLUMN IF NOT EXISTS begun_attempt bigint, ADD COLUMN IF NOT EXISTS begun_incarnation text;

DROP FUNCTION IF EXISTS cellshift.activate(text, bigint, bigint, boolean);
