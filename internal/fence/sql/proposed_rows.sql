-- The BEFORE triggers that find a creator which the AFTER trigger cannot: ON CONFLICT skips that one, and a change of partition fires it as a DELETE and an INSERT.

-- The key in row_creator of image, a row of root. It is NULL if a migration has dropped the key, or root is no longer shared.
CREATE OR REPLACE FUNCTION cellshift.get_creator_key(root oid, image anyelement) RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
    key_sql text;
    row_key text[];
BEGIN
    SELECT format(definition #>> '{templates, creator_key}', VARIADIC ARRAY(
        SELECT '($1).' || cellshift.quote_name(operand ->> 'column') FROM jsonb_array_elements(definition -> 'operands') AS operand))
    INTO key_sql FROM cellshift.fenced_table WHERE relation = root;
    IF key_sql IS NOT NULL THEN
        EXECUTE 'SELECT ' || key_sql INTO row_key USING image;
    END IF;
    RETURN row_key;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN
    BEGIN -- Binding is slow, so it is only for a key that a migration has changed.
        RETURN cellshift.evaluate_template(cellshift.bind_definition(root), 'creator_key', image, NULL::text[]);
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN
        RETURN NULL;
    END;
END $$;

-- Adds change to the number of immutable rows that the transaction has proposed and not inserted. A session in replica role proposes none.
CREATE OR REPLACE FUNCTION cellshift.count_proposed_rows(change integer) RETURNS text
LANGUAGE sql RETURN CASE WHEN current_setting('session_replication_role') <> 'replica' THEN
    set_config('cellshift.skipped_row_count', (coalesce(nullif(current_setting('cellshift.skipped_row_count', true), '')::bigint, 0) + change)::text, true) END;

-- True if the expressions of an index or a generated column can run the application's code, and the fence's role is a superuser.
-- Any other role of the fence already runs that code when a mover copies a row.
CREATE OR REPLACE FUNCTION cellshift.calls_application_code_as_superuser(catalog_oid regclass, object_oid oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) AND EXISTS (SELECT FROM pg_depend WHERE classid = catalog_oid AND objid = object_oid AND CASE
        WHEN refclassid = 'pg_type'::regclass THEN (SELECT typtype NOT IN ('b', 'e') OR typelem <> 0 FROM pg_type WHERE oid = refobjid)
        WHEN refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) THEN (
            SELECT lanname NOT IN ('c', 'internal') FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
            WHERE pg_proc.oid = CASE WHEN refclassid = 'pg_proc'::regclass THEN refobjid ELSE (SELECT oprcode::oid FROM pg_operator WHERE oid = refobjid) END) END);
END $$;

-- A FROM item for the row $1 of leaf, with the generated columns that a BEFORE trigger lacks.
CREATE OR REPLACE FUNCTION cellshift.render_proposed_row(leaf oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT format('(SELECT %s FROM (SELECT ($1).*) AS proposed) AS proposed', string_agg(concat(CASE WHEN attgenerated <> '' THEN (
            SELECT pg_get_expr(adbin, adrelid) || ' AS ' FROM pg_attrdef
            WHERE adrelid = leaf AND adnum = attnum AND NOT cellshift.calls_application_code_as_superuser('pg_attrdef', oid)) END, quote_ident(attname)), ', '))
        FROM pg_attribute WHERE attrelid = leaf AND attnum > 0 AND NOT attisdropped);
END $$;

-- The comparison of the expression operand with value. operator_sql can start with a COLLATE clause.
-- An untyped literal is no operand for a composite type, or for a domain over an enum. COALESCE yields a domain's base type.
CREATE OR REPLACE FUNCTION cellshift.render_comparison(operand text, operator_sql text, value anyelement) RETURNS text
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    type_cast text := (SELECT '::' || format_type(oid, -1) FROM pg_type
        WHERE oid = pg_typeof(coalesce(value, NULL)) AND (typtype = 'c' OR typtype = 'e' AND oid <> pg_typeof(value)));
BEGIN
    RETURN format('(%s)%s%s %L%2$s', operand, type_cast, operator_sql, cellshift.format_value(value));
END $$;

-- The predicate of the rows with which image conflicts in a unique or exclusion index, or NULL if it cannot conflict.
CREATE OR REPLACE FUNCTION cellshift.render_conflict_predicate(index_oid oid, image anyelement) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    query text;
    predicate text;
BEGIN
    SELECT format('SELECT %s || %L FROM %s WHERE %2$s', string_agg(format('coalesce(cellshift.render_comparison(%L, %L, %1$s) COLLATE "C" || '' AND '', %3$L)',
            operand, format('%s OPERATOR(%s.%s)', ' COLLATE ' || nullif(indcollation[column_index], 0)::regcollation, oprnamespace::regnamespace, oprname),
            CASE WHEN indnullsnotdistinct THEN format('(%s) IS NULL AND ', operand) END), ' || '),
        coalesce('(' || min(pg_get_expr(indpred, indrelid)) || ')', 'true'), cellshift.render_proposed_row(min(indrelid)))
    INTO query FROM pg_index, generate_series(0, indnkeyatts - 1) AS column_index, pg_get_indexdef(indexrelid, column_index + 1, false) AS operand, LATERAL (
        SELECT oprname, oprnamespace FROM pg_operator WHERE oid = CASE
            WHEN indisexclusion THEN (SELECT conexclop[column_index + 1] FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND conexclop IS NOT NULL)
            ELSE (SELECT amopopr FROM pg_opclass JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
                WHERE pg_opclass.oid = indclass[column_index]) END OFFSET 0) AS comparison
    WHERE indexrelid = index_oid;
    EXECUTE query INTO predicate USING image;
    RETURN predicate;
EXCEPTION WHEN OTHERS THEN
    RETURN NULL; -- The INSERT reports the error of an expression itself.
END $$;

-- Makes the session's tenant a creator of the immutable row with which an INSERT can conflict. Unless the application supplies that
-- row's key, only the commit can search for it, because the INSERT may still wait for the row's transaction.
CREATE OR REPLACE FUNCTION cellshift.record_proposed_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    root oid := coalesce(pg_partition_root(TG_RELID), TG_RELID);
    tenant_key text := cellshift.get_checked_tenant();
    key_numbers smallint[];
    is_key_supplied boolean;
    predicates text[];
BEGIN
    IF tenant_key IS NULL OR NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = root AND definition ? 'is_immutable') THEN
        RETURN NEW;
    END IF;
    SELECT array_agg(attnum), NOT bool_or(atthasdef OR attidentity <> '') INTO key_numbers, is_key_supplied FROM cellshift.fenced_table, pg_attribute
    WHERE relation = root AND attrelid = TG_RELID AND definition -> 'key_column_names' ? attname;
    PERFORM cellshift.lock_creator(tenant_key), cellshift.count_proposed_rows(1);
    IF is_key_supplied THEN
        PERFORM cellshift.add_immutable_creator(root, row_key, tenant_key) FROM cellshift.get_creator_key(root, NEW) AS row_key WHERE num_nulls(VARIADIC row_key) = 0;
    END IF;
    predicates := array_remove(ARRAY(
        SELECT '(' || cellshift.render_conflict_predicate(indexrelid, NEW) || ')' FROM pg_index
        WHERE indrelid = TG_RELID AND (indisunique OR indisexclusion) AND indisvalid AND indimmediate
            AND NOT (is_key_supplied IS TRUE AND indisunique AND (indkey::smallint[])[:indnkeyatts - 1] @> key_numbers)
            AND NOT cellshift.calls_application_code_as_superuser('pg_class', indexrelid)), NULL);
    IF predicates <> '{}' THEN
        SET CONSTRAINTS cellshift.check_proposed_row DEFERRED;
        INSERT INTO cellshift.proposed_row VALUES (root, TG_RELID, tenant_key, array_to_string(predicates, ' OR '));
    END IF;
    RETURN NEW;
END $$;

-- Runs at commit. It reads nothing if every proposed row was inserted, so that SERIALIZABLE inserts do not conflict.
CREATE OR REPLACE FUNCTION cellshift.check_proposed_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
    row_keys text[];
BEGIN
    IF NOT cellshift.is_transaction_read_only() THEN
        DELETE FROM cellshift.proposed_row WHERE ctid = NEW.ctid;
    END IF;
    IF current_setting('cellshift.skipped_row_count') = '0' THEN
        RETURN NULL;
    END IF;
    BEGIN
        EXECUTE format('SELECT array_agg(cellshift.get_creator_key($1, cellshift_stored.*)::text) FROM ONLY %s AS cellshift_stored WHERE %s', NEW.leaf::regclass, NEW.predicate)
        INTO row_keys USING NEW.root;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported OR invalid_schema_name OR plpgsql_error THEN
        RETURN NULL; -- The transaction has altered the table, or a function of its index, since.
    END;
    PERFORM cellshift.add_immutable_creator(NEW.root, row_key::text[], NEW.tenant) FROM unnest(row_keys) AS row_key;
    RETURN NULL;
END $$;

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cellshift.proposed_row'::regclass AND tgname = 'check_proposed_row') THEN
        CREATE CONSTRAINT TRIGGER check_proposed_row AFTER INSERT ON cellshift.proposed_row
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION cellshift.check_proposed_row();
        ALTER TABLE cellshift.proposed_row ENABLE ALWAYS TRIGGER check_proposed_row;
    END IF;
END $$;

-- Keeps the creator of a shared row that a session without a tenant moves to another partition. Only such an UPDATE
-- fires the BEFORE triggers of an UPDATE and a DELETE for one row version, and those of an INSERT follow at once.
CREATE OR REPLACE FUNCTION cellshift.record_partition_change() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
    root oid := coalesce(pg_partition_root(TG_RELID), TG_RELID);
    -- The operation, the table, and the row's location or its creator.
    previous_event text[] := nullif(current_setting('cellshift.partition_change', true), '');
    event text[];
BEGIN
    IF cellshift.get_checked_tenant() IS NOT NULL THEN
        NULL;
    ELSIF TG_OP = 'UPDATE' THEN
        event := ARRAY[TG_OP, TG_RELID::text, OLD.ctid::text];
    ELSIF TG_OP = 'DELETE' AND previous_event = ARRAY['UPDATE', TG_RELID::text, OLD.ctid::text] THEN
        SELECT ARRAY[TG_OP, root::text, tenant] INTO event FROM cellshift.row_creator
        WHERE key = (SELECT cellshift.get_creator_key(root, OLD)) COLLATE "C" AND relation::oid::bigint = root::bigint ORDER BY created_at DESC LIMIT 1;
    ELSIF TG_OP = 'INSERT' AND previous_event[:2] = ARRAY['DELETE', root::text] AND cellshift.get_state(previous_event[3]) IN ('active', 'exporting') THEN
        FOUND := cellshift.defer_creator_check() IS NULL;
        INSERT INTO cellshift.pending_creator SELECT root, row_key, true, NULL, previous_event[3] FROM cellshift.get_creator_key(root, NEW) AS row_key WHERE row_key IS NOT NULL;
    END IF;
    FOUND := set_config('cellshift.partition_change', concat(event), true) IS NULL;
    IF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    RETURN NEW;
END $$;
