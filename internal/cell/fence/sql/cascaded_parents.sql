-- A foreign key's action can delete a parent from a fenced copy, or change its key. Descendants without a foreign key then stay,
-- so the key is recorded and claimed as if a mover had deleted it. The rest of the cascade, a purge and a new run of the import
-- find them through it. This follows admit_cascade. new_links is NULL for a DELETE, and old_hashes is as for guard_claims.
CREATE OR REPLACE FUNCTION cellshift.record_lost_links(tenant_key text, root oid, old_links text[], new_links text[], old_hashes bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    stored jsonb := (SELECT definition FROM cellshift.fenced_table WHERE relation = root);
    zoned_space bigint := stored ->> 'zoned_key_space';
    zoned_key bigint := CASE WHEN zoned_space IS NOT NULL THEN old_links[1] END;
BEGIN
    INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key, claim, digest_range, key_space, integer_key)
    SELECT tenant_key, stored ->> 'recorded_name', link_column, old_link, cellshift.create_claim(old_hashes[link_index]),
        cellshift.begin_claim(old_hashes[cardinality(old_links) + link_index], zoned_space, zoned_key, true), zoned_space, zoned_key
    FROM unnest(cellshift.get_array(stored, 'link_columns'), old_links, new_links) WITH ORDINALITY AS link(link_column, old_link, new_link, link_index)
    WHERE nullif(old_link, new_link) IS NOT NULL AND stored ? 'recorded_name';
END $$;
