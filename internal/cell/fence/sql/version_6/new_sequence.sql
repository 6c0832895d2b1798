-- Version 5 let a migration create a tenant's sequence on a copy, and exhausted it only at the end of its run.
DO $$
BEGIN
    IF to_regclass('cellshift.new_sequence') IS NOT NULL THEN
        PERFORM setval(seqrelid, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END) FROM cellshift.new_sequence JOIN pg_sequence ON seqrelid = relation
        WHERE last_value IS NULL AND cellshift.get_state(tenant) NOT IN ('active', 'exporting') AND has_table_privilege(seqrelid, 'UPDATE');
        DROP FUNCTION cellshift.exhaust_new_sequence, cellshift.exhaust_migrated_sequence, cellshift.restore_new_sequences;
        DROP TABLE cellshift.new_sequence;
    END IF;
END $$;
