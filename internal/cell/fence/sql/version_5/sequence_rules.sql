-- The entries under `sequences` in the tenancy file, as an array of tenancy.SequenceMatcher.
ALTER TABLE cellshift.installation ADD COLUMN IF NOT EXISTS sequence_rules jsonb NOT NULL DEFAULT '[]';
