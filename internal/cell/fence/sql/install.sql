-- The body of a DO block, and a Go format string. Its operands are the script of the tables,
-- the script of the functions, the format version, the functions' digest and the publication.
BEGIN
    PERFORM set_config('cellshift.is_installing', 'on', true);
    IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'cellshift') THEN
        EXECUTE %[1]s;
    END IF;
    INSERT INTO cellshift.claim_counter DEFAULT VALUES ON CONFLICT DO NOTHING;
    INSERT INTO cellshift.move_counter (bucket) SELECT generate_series(0, 127) ON CONFLICT DO NOTHING;
    INSERT INTO cellshift.installation (format_version, runtime_digest) VALUES (%[3]d, '') ON CONFLICT DO NOTHING;
    UPDATE cellshift.installation SET format_version = %[3]d, runtime_digest = %[4]s WHERE runtime_digest <> %[4]s;
    IF FOUND THEN
        EXECUTE %[2]s;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = %[5]s) THEN
        EXECUTE 'CREATE PUBLICATION ' || quote_ident(%[5]s);
    END IF;
END
