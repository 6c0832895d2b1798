-- One statement, so that the whole document comes from one snapshot. It reads under
-- search_path = pg_catalog, which makes the server qualify all other names, and then
-- restores the setting. OFFSET 0 fixes that order.
WITH RECURSIVE
relation AS MATERIALIZED (
    SELECT c.oid, n.nspname, c.relname, c.relkind, c.relpersistence, c.relispartition,
        CASE WHEN c.relispartition THEN pg_partition_root(c.oid)::oid ELSE c.oid END AS root
    FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
    WHERE (c.relkind IN ('r', 'p') OR c.relkind = 'f' AND c.relispartition) AND c.relpersistence <> 't'
        AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'cellshift')
        -- The work tables of pg_repack.
        AND NOT (n.nspname = 'repack' AND c.relname ~ '^(table|log)_[0-9]+$' AND EXISTS (SELECT FROM pg_catalog.pg_extension WHERE extname = 'pg_repack'))
        AND c.oid NOT IN (SELECT objid FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_class'::regclass
            AND refclassid = 'pg_catalog.pg_extension'::regclass AND deptype = 'e')
),
attribute AS MATERIALIZED (
    SELECT a.attrelid, a.attnum, a.attname, a.atttypid, a.atttypmod, a.attgenerated, a.attidentity, a.attcollation,
        -- From PostgreSQL 18, attnotnull is also true for a NOT VALID constraint, under which old rows hold NULL.
        a.attnotnull AND (a.attrelid, a.attnum) NOT IN (SELECT conrelid, conkey[1] FROM pg_catalog.pg_constraint WHERE contype = 'n' AND NOT convalidated) AS attnotnull
    FROM pg_catalog.pg_attribute a
    WHERE a.attrelid = ANY (ARRAY(SELECT oid FROM relation WHERE NOT relispartition)) AND a.attnum > 0 AND NOT a.attisdropped
),
used_type(oid) AS (
    SELECT DISTINCT atttypid FROM attribute
    UNION
    SELECT part FROM used_type JOIN pg_catalog.pg_type t USING (oid), unnest(ARRAY[t.typbasetype, t.typelem]
        || ARRAY(SELECT rngsubtype FROM pg_catalog.pg_range WHERE t.oid IN (rngtypid, rngmultitypid))
        || ARRAY(SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = t.typrelid AND attnum > 0)) AS part
    WHERE part <> 0
)
SELECT document, set_config('search_path', previous_path, true) FROM (
    SELECT previous_path, json_build_object(
        'MajorVersion', current_setting('server_version_num')::integer / 10000,
        'Relations', (
            SELECT json_agg(r) FROM (
                SELECT oid::int8, nspname AS schema, relname AS name, relkind AS kind, relpersistence = 'u' AS unlogged, root::int8,
                    (SELECT count(*) FROM pg_catalog.pg_index WHERE indrelid = r.oid) AS indexcount,
                    EXISTS (SELECT FROM pg_catalog.pg_index JOIN pg_catalog.pg_class i ON i.oid = indexrelid WHERE indrelid = r.oid
                        AND (indisclustered OR i.relam = (SELECT oid FROM pg_catalog.pg_am WHERE amname = 'brin'))) AS dependsonroworder,
                    (SELECT attname FROM pg_catalog.pg_partitioned_table JOIN pg_catalog.pg_attribute ON attrelid = partrelid AND attnum = partattrs[0]
                        WHERE partrelid = r.oid AND partstrat <> 'h') AS partitioncolumn,
                    ARRAY(SELECT inhparent::int8 FROM pg_catalog.pg_inherits WHERE inhrelid = r.oid AND NOT relispartition ORDER BY inhseqno) AS inherits
                FROM relation r
            ) r
        ),
        'Columns', (
            SELECT json_agg(a) FROM (
                SELECT attrelid::int8 AS relation, attnum AS number, attname AS name, atttypid::int8 AS typeoid,
                    format_type(atttypid, atttypmod) AS type, attcollation::int8 AS collation,
                    concat(CASE WHEN attnotnull THEN 'n' END, attgenerated, CASE WHEN attidentity <> '' THEN 'i' END) AS flags
                FROM attribute ORDER BY attrelid, attnum
            ) a
        ),
        'Collations', (
            SELECT json_object_agg(c.oid, json_build_object('Schema', n.nspname, 'Name', c.collname, 'Deterministic', c.collisdeterministic))
            FROM pg_catalog.pg_collation c JOIN pg_catalog.pg_namespace n ON n.oid = c.collnamespace
            WHERE c.oid IN (SELECT attcollation FROM attribute) AND c.collname <> 'default'
        ),
        'Types', (
            SELECT json_object_agg(t.oid, t) FROM (
                SELECT t.oid::int8, format_type(t.oid, -1) AS name, t.typname AS internalname, t.typnamespace::regnamespace::text AS schema,
                    t.typtype AS kind, t.typcategory = 'A' AS isarray, t.typsend <> 0 AND t.typreceive <> 0 AS hasbinary,
                    coalesce(nullif(t.typbasetype, 0), nullif(t.typelem, 0),
                        (SELECT rngsubtype FROM pg_catalog.pg_range WHERE t.oid IN (rngtypid, rngmultitypid)), 0)::int8 AS element,
                    t.typtypmod AS modifier,
                    ARRAY(SELECT enumlabel FROM pg_catalog.pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder) AS labels,
                    (SELECT json_agg(json_build_object('Name', attname, 'TypeOID', atttypid::int8, 'Type', format_type(atttypid, atttypmod)) ORDER BY attnum)
                        FROM pg_catalog.pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped) AS attributes
                FROM pg_catalog.pg_type t WHERE t.oid = ANY (ARRAY(SELECT oid FROM used_type))
            ) t
        ),
        'Indexes', (
            SELECT json_agg(i) FROM (
                SELECT i.indrelid::int8 AS relation, (SELECT relname FROM pg_catalog.pg_class WHERE oid = i.indexrelid) AS name,
                    i.indisprimary AS primary, NOT i.indimmediate AS deferrable, i.indisvalid AS valid,
                    i.indnullsnotdistinct AS nullsnotdistinct, i.indisexclusion AS exclusion,
                    CASE WHEN i.indpred IS NOT NULL THEN pg_get_expr(i.indpred, i.indrelid) END AS predicate,
                    part.*
                FROM pg_catalog.pg_index i, LATERAL (
                    SELECT array_agg(i.indkey[k] ORDER BY k) AS columns,
                        array_agg(CASE WHEN i.indkey[k] = 0 THEN pg_get_indexdef(i.indexrelid, k + 1, false) ELSE quote_ident(a.attname) END
                            || CASE WHEN i.indcollation[k] IN (0, coalesce(a.attcollation, 100)) THEN '' ELSE ' COLLATE ' || i.indcollation[k]::regcollation::text END
                            ORDER BY k) AS expressions,
                        array_agg((
                            SELECT format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname) FROM pg_catalog.pg_operator o
                            WHERE o.oid = CASE WHEN i.indisexclusion
                                THEN (SELECT conexclop[k + 1] FROM pg_catalog.pg_constraint WHERE conrelid = i.indrelid AND conindid = i.indexrelid AND conexclop IS NOT NULL)
                                ELSE (SELECT m.amopopr FROM pg_catalog.pg_opclass c JOIN pg_catalog.pg_amop m ON m.amopfamily = c.opcfamily
                                    AND m.amoplefttype = c.opcintype AND m.amoprighttype = c.opcintype AND m.amopstrategy = 3 WHERE c.oid = i.indclass[k]) END
                        ) ORDER BY k) AS operators
                    FROM generate_series(0, i.indnkeyatts - 1) k
                    LEFT JOIN LATERAL (SELECT attname, attcollation FROM pg_catalog.pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[k] OFFSET 0) a ON true
                ) part
                WHERE i.indrelid IN (SELECT oid FROM relation) AND (i.indisunique OR i.indisexclusion) AND i.indisready AND i.indislive
                    AND i.indexrelid NOT IN (SELECT inhrelid FROM pg_catalog.pg_inherits)
                ORDER BY 2
            ) i
        ),
        'ForeignKeys', (
            SELECT json_agg(f) FROM (
                SELECT c.conrelid::int8 AS relation, c.conname AS name, c.confrelid::int8 AS referenced,
                    ARRAY(SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = c.conrelid AND attnum = k) FROM unnest(c.conkey) k) AS columns,
                    ARRAY(SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = c.confrelid AND attnum = k) FROM unnest(c.confkey) k) AS referencedcolumns,
                    c.condeferrable AS deferrable, c.convalidated AS validated, c.confdeltype AS ondelete,
                    NOT c.convalidated AND to_jsonb(c) ->> 'conenforced' = 'false' AS isunenforced
                FROM pg_catalog.pg_constraint c WHERE c.contype = 'f' AND c.conparentid = 0 ORDER BY c.conname
            ) f
        )
    ) AS document
    FROM (SELECT current_setting('search_path') AS previous_path, set_config('search_path', 'pg_catalog', true) OFFSET 0) AS setting
    OFFSET 0
) AS result
