-- The sealed_attempt that an import has cleared before the server's confirmation, which must still check that this attempt has committed.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS unconfirmed_attempt bigint;
