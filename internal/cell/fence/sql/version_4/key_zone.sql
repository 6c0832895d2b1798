DO $$
BEGIN
    IF to_regclass('cellshift.key_zone') IS NULL THEN
        -- See key_zones.sql. is_open is NULL while the zone is proposed, and false if it had a claimed key then.
        CREATE TABLE cellshift.key_zone (
            key_space bigint, generation bigint, first_key bigint NOT NULL, last_key bigint NOT NULL, is_open boolean,
            PRIMARY KEY (key_space, generation)
        );
        CREATE SEQUENCE cellshift.zone_generation;
        -- Both are NULL in a claim of an earlier format, and integer_key also for a key of another type.
        ALTER TABLE cellshift.detached_parent ADD key_space bigint, ADD integer_key bigint;
        -- A mover that is still running an earlier release must not claim a key in a zone.
        DROP FUNCTION IF EXISTS cellshift.begin_claim(bigint);
    END IF;
END $$;
