-- The drained attempt whose steps after the seal, such as the move of the tenant's sequences, have not finished.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS incomplete_attempt bigint;
