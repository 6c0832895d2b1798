-- The route's epoch when a purge last began to delete the tenant's rows on this cell.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS purged_epoch bigint;
