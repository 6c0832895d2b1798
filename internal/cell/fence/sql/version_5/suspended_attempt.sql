-- Source: the highest attempt for which a router has negated ownership.timeline. See suspend_exports.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS suspended_attempt bigint;
