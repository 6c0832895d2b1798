-- Every start of a server needs a confirmation, so the data directory's inode no longer matters.
ALTER TABLE cellshift.confirmed_server DROP COLUMN IF EXISTS directory_time, ADD COLUMN IF NOT EXISTS confirmation_time timestamptz NOT NULL DEFAULT '-infinity';
