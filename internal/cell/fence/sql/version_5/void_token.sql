-- The target has the secret token of the attempt token_attempt, and the name of its source. The source has the token's digest, and the time of the seal.
ALTER TABLE cellshift.lease ADD COLUMN IF NOT EXISTS void_token text, ADD COLUMN IF NOT EXISTS token_attempt bigint, ADD COLUMN IF NOT EXISTS token_source text,
    ADD COLUMN IF NOT EXISTS token_digest text, ADD COLUMN IF NOT EXISTS seal_time timestamptz;
