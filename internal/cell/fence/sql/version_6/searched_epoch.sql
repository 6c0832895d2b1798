-- The cell can have owned the tenant up to this epoch without a record of that, and has started the search for its shared rows.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS searched_epoch bigint;
