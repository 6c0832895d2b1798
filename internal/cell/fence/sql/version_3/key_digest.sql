-- Keys with equal hashes differ in their digest. A record of version 2 has none, and matches every
-- digest, as an unbounded range or as NULL. Install adds the digests of the keys whose text is recorded.
DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.detached_parent'::regclass AND attname = 'digest_range') THEN
        ALTER TABLE cellshift.detached_parent DROP CONSTRAINT detached_parent_claim_excl,
            ADD COLUMN digest_range int8range NOT NULL DEFAULT '(,)',
            ADD CONSTRAINT detached_parent_claim_excl EXCLUDE USING gist (claim WITH &&, digest_range WITH &&) WHERE (claim IS NOT NULL);
        ALTER TABLE cellshift.released_key ADD COLUMN key_digest bigint;
        DROP FUNCTION IF EXISTS cellshift.reserve_key(oid, bigint);
    END IF;
END $$;
