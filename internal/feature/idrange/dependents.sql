-- The objects that use the columns whose tables and names are in two arrays, with the highest value that each accepts if that can be derived.
-- carrier_index is the column's position in those arrays. Nothing is evaluated, since an expression can call the application's functions.
-- OFFSET 0 makes the planner look each column up by its index.
WITH carrier AS MATERIALIZED (
    SELECT carrier_index, attrelid AS table_oid, attnum AS column_number, atttypid AS type_oid, attname AS column_name
    FROM unnest(@tables@::oid[], @columns@::name[]) WITH ORDINALITY AS listed(table_oid, column_name, carrier_index),
    LATERAL (SELECT * FROM pg_attribute WHERE attrelid = table_oid AND attname = column_name OFFSET 0) AS attribute
), partition_key AS MATERIALIZED (
    SELECT partrelid, pg_partition_root(partrelid)::oid AS root_oid, attname, partstrat = 'r' AND attnum = partattrs[0] AS is_range_key
    FROM pg_partitioned_table JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = partrelid AND refobjid = partrelid AND deptype = 'i'
    JOIN pg_attribute ON attrelid = partrelid AND attnum = objsubid
    WHERE partstrat <> 'h' AND partdefid = 0
), dependent(carrier_index, kind, class_oid, object_oid, object_number, expression, operand, result_type, result_length) AS MATERIALIZED (
    -- The check of a partition or a child does not limit its parent.
    SELECT carrier_index, 'check', 'pg_constraint'::regclass, matched.oid, 0, pg_get_expr(conbin, conrelid), quote_ident(column_name), NULL::regtype, NULL::integer
    FROM carrier, LATERAL (SELECT * FROM pg_constraint WHERE conrelid = table_oid AND contype = 'c' AND column_number = ANY (conkey) AND NOT connoinherit OFFSET 0) AS matched
    WHERE NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = table_oid)
    UNION ALL
    SELECT carrier_index, 'check', 'pg_constraint'::regclass, pg_constraint.oid, 0, pg_get_expr(conbin, 0), 'VALUE', NULL, NULL
    FROM carrier JOIN pg_constraint ON contypid = type_oid AND contype = 'c'
    UNION ALL
    SELECT carrier_index, 'value', 'pg_class'::regclass, adrelid, adnum, pg_get_expr(adbin, CASE WHEN adnum = column_number THEN 0 ELSE adrelid END),
        CASE WHEN adnum = column_number THEN 'nextval' ELSE quote_ident(column_name) END, atttypid, atttypmod - 4
    FROM carrier, LATERAL (
        SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = table_oid AND refobjsubid = column_number OFFSET 0) AS dependency
    JOIN pg_attrdef ON classid = 'pg_attrdef'::regclass AND pg_attrdef.oid = objid JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
    WHERE adnum <> column_number OR attgenerated = ''
)
SELECT carrier_index, kind, class_oid::oid, object_oid, object_number, expression, operand, CASE
    WHEN expression ~ '%|\m(OR|CASE)\M|\(NOT ' THEN NULL
    WHEN kind = 'check' THEN (
        SELECT min(matched[3]::numeric - (matched[2] = '<')::integer)
        FROM regexp_matches(expression, '(?<=^\(*|AND \(*)\(\(?("(?:[^"]|"")+"|\w+)(?:\)::\w+)? (<=?) \(?''?(\d+)''?\)?(?:::\w+)?\)(?=\)*(?:$| AND ))', 'g') AS matched WHERE matched[1] = operand)
    WHEN operand = 'nextval' AND strpos(expression, 'nextval(') = 0 THEN NULL
    WHEN replace(expression, 'nextval(', '(') ~ '[\w"]\(' THEN @width_limit@
    -- An operator other than || can make the result smaller than the ID.
    WHEN regexp_replace(expression, '''[^'']*''|"[^"]*"', '', 'g') ~ '[^\w\s():|]|[^|]\|[^|]|\mIS\M' THEN NULL
    WHEN result_type = ANY ('{smallint, integer}'::regtype[]) THEN CASE result_type WHEN 'smallint'::regtype THEN 32767 ELSE 2147483647 END
    WHEN result_type = ANY ('{varchar, bpchar}'::regtype[]) AND result_length > 0 THEN 10::numeric ^ least(19, result_length - (
        SELECT coalesce(sum(length(matched[1])), 0) FROM regexp_matches(expression, '''((?:[^'']|'''')*)''::(\w+)', 'g') AS matched WHERE matched[2] <> 'regclass')) - 1
    END AS max_value
FROM dependent
UNION ALL
SELECT carrier_index, 'partition', 'pg_class'::regclass, partrelid, 0, '', '', max_value
FROM carrier JOIN partition_key ON (root_oid, attname) = (table_oid, column_name), LATERAL (
    SELECT max(substring(bound FROM ' TO \(''?(\d+)')::numeric) FILTER (WHERE is_range_key) - 1 AS max_value, bool_or(bound ~ ' TO \(MAXVALUE') AS is_unbounded
    FROM pg_inherits JOIN pg_class ON pg_class.oid = inhrelid, pg_get_expr(relpartbound, 0) AS bound WHERE inhparent = partrelid) AS bounds
WHERE is_unbounded IS NOT TRUE
