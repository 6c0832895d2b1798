-- The signature under which the references of the chunk's rows were checked, or ''.
ALTER TABLE cellshift.chunk ADD COLUMN IF NOT EXISTS checked_signature text NOT NULL DEFAULT '';
