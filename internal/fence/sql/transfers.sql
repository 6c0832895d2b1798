-- A parent that changes tenant takes its descendants along. A concurrent writer of those still attributes them to the
-- previous tenant, so the receiving tenant's cutover waits for that writer. The previous tenant's need not: it locks and logs them.

CREATE OR REPLACE FUNCTION cellshift.get_arrival_lock(tenant text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 50);

-- Logs the keys of a parent that has changed tenant, as an arrival for receivers and as a departure for the rest of tenant_keys.
-- Every exporting tenant is a receiver of a row whose new parent is absent.
CREATE OR REPLACE FUNCTION cellshift.log_transfer(root oid, tenant_keys text[], receivers text[], link_columns text[], old_links text[], new_links text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    link_value text;
BEGIN
    PERFORM cellshift.raise_refusal(receiver, 'frozen') FROM unnest(receivers) AS receiver
    WHERE NOT pg_try_advisory_xact_lock_shared(cellshift.get_arrival_lock(receiver));
    FOR link_index IN 1 .. cardinality(link_columns) LOOP
        FOREACH link_value IN ARRAY array_remove(ARRAY[old_links[link_index], nullif(new_links[link_index], old_links[link_index])], NULL) LOOP
            PERFORM cellshift.log_change(CASE WHEN tenant_key = ANY (receivers) THEN 't' ELSE 'o' END, ARRAY[tenant_key], root, ARRAY[link_columns[link_index], link_value])
            FROM unnest(tenant_keys) AS tenant_key;
        END LOOP;
    END LOOP;
END $$;

-- Logs the keys of a parent that has got another parent of the same tenant, after guard_change has accepted it. That is an arrival
-- if a transaction which the writer cannot see has taken the previous parent from the tenant. The mover decides.
CREATE OR REPLACE FUNCTION cellshift.log_reparenting(root oid, tenant_key text, link_columns text[], links text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.get_state(tenant_key) IS DISTINCT FROM 'exporting' THEN
        RETURN;
    ELSIF NOT pg_try_advisory_xact_lock_shared(cellshift.get_arrival_lock(tenant_key)) THEN
        PERFORM cellshift.raise_refusal(tenant_key, 'frozen');
    END IF;
    PERFORM cellshift.log_change('p', ARRAY[tenant_key], root, ARRAY[link_column, link_value])
    FROM unnest(link_columns, links) AS link(link_column, link_value) WHERE link_value IS NOT NULL;
END $$;
