-- Runs 'DROP TRIGGER', or a form of 'ENABLE TRIGGER', which need the table's owner. A cell's own role is not a member of a privileged one.
CREATE OR REPLACE FUNCTION cellshift.alter_trigger(relation regclass, trigger_name name, command text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF to_regnamespace('cellshift_admin') IS NOT NULL AND NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = relation) THEN
        PERFORM cellshift_admin.execute_as_owner(relation, command, trigger_name);
    ELSE
        PERFORM cellshift.execute_ddl(format(CASE command WHEN 'DROP TRIGGER' THEN '%2$s %3$I ON %1$s' ELSE 'ALTER TABLE %s %s %I' END, relation, command, trigger_name));
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.enable_trigger(relation regclass, trigger_name name, mode text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.alter_trigger(relation, trigger_name, concat('ENABLE ', CASE mode WHEN 'R' THEN 'REPLICA ' WHEN 'A' THEN 'ALWAYS ' END, 'TRIGGER'));
END $$;

DROP FUNCTION IF EXISTS cellshift.get_enable_statement;
