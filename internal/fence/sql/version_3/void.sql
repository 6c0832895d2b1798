-- Target: voided_attempt is the highest attempt that can no longer be activated, and is never lowered.
-- drained_timeline is the timeline on which drained_attempt was first recorded.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS voided_attempt bigint, ADD COLUMN IF NOT EXISTS drained_timeline integer;

DROP FUNCTION IF EXISTS cellshift.activate(text, bigint, bigint, boolean);
