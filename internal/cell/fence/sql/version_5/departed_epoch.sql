-- The route's epoch at the tenant's latest seal in a cutover from this cell.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS departed_epoch bigint;
