-- The records by which tenancy.LoadSchema follows renamed and dropped columns and labels.

CREATE OR REPLACE VIEW cellshift.column_label AS
SELECT attrelid AS relation, attnum AS column_number, enumlabel::text COLLATE "default" AS label, pg_enum.oid AS label_oid
FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid JOIN pg_enum ON enumtypid = coalesce(nullif(typbasetype, 0), atttypid)
WHERE atttypid >= 16384 AND NOT attisdropped;

-- label and label_oid are NULL if the column has lost the label.
CREATE OR REPLACE VIEW cellshift.followed_label AS
SELECT saved.relation::oid, saved.column_number, saved.label AS saved_label, found.label, found.label_oid
FROM cellshift.classified_label AS saved LEFT JOIN LATERAL (
    SELECT * FROM cellshift.column_label AS candidate
    WHERE (candidate.relation, candidate.column_number) = (saved.relation::oid, saved.column_number)
        AND (candidate.label IN (saved.label, saved.last_label) OR candidate.label_oid = saved.label_oid)
    ORDER BY candidate.label = saved.label DESC, candidate.label_oid = saved.label_oid DESC LIMIT 1
) AS found ON true
WHERE saved.relation = saved.saved_oid;

-- Writes nothing if the records are current.
CREATE OR REPLACE FUNCTION cellshift.save_column_names(relations oid[]) RETURNS void
LANGUAGE plpgsql SET jit = off AS $$
BEGIN
    DELETE FROM cellshift.classified_column WHERE relation <> saved_oid OR NOT EXISTS (SELECT FROM pg_class WHERE oid = relation);
    DELETE FROM cellshift.classified_label WHERE relation <> saved_oid OR NOT EXISTS (SELECT FROM pg_class WHERE oid = relation);
    INSERT INTO cellshift.classified_column
    SELECT attrelid::regclass, attrelid, attname::text COLLATE "default", attnum FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0 AND NOT attisdropped
    EXCEPT TABLE cellshift.classified_column
    ON CONFLICT (relation, column_name) DO UPDATE SET column_number = excluded.column_number;

    UPDATE cellshift.classified_label AS saved SET label_oid = followed.label_oid, last_label = followed.label FROM cellshift.followed_label AS followed
    WHERE (followed.relation, followed.column_number, followed.saved_label) = (saved.saved_oid, saved.column_number, saved.label)
        AND (followed.label_oid, followed.label) <> (saved.label_oid, saved.last_label);
    INSERT INTO cellshift.classified_label
    SELECT relation::regclass, relation, column_number, label, label_oid, label FROM cellshift.column_label WHERE relation = ANY (relations)
    EXCEPT TABLE cellshift.classified_label;
END $$;

-- Records the name of each column of fenced_root that this transaction has altered. A rename cannot be told from other changes here.
-- The column numbers 0 and -1 stand for the name and the schema of the table, or of a partition.
CREATE OR REPLACE FUNCTION cellshift.record_altered_columns(fenced_root oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO cellshift.altered_column SELECT attrelid, attnum, attname, xmin::text FROM pg_attribute
    WHERE attrelid = fenced_root AND attnum > 0 AND NOT attisdropped AND age(xmin) <= 0
    UNION ALL
    SELECT pg_class.oid, names.*, concat(pg_class.xmin, '/', pg_namespace.xmin)
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace, LATERAL (VALUES (0, relname), (-1, nspname)) AS names
    WHERE pg_class.oid = ANY (ARRAY(SELECT cellshift.list_members(fenced_root))) AND (age(pg_class.xmin) <= 0 OR age(pg_namespace.xmin) <= 0)
    ON CONFLICT DO NOTHING;
END $$;

-- The saved names that a column no longer has, or with former_label, that a label of the enum column no longer has. current_name is empty after a drop.
CREATE OR REPLACE VIEW cellshift.former_name AS
SELECT saved_oid AS relation, column_name, NULL AS former_label,
    coalesce((SELECT attname::text COLLATE "default" FROM pg_attribute WHERE (attrelid, attnum) = (saved_oid, column_number) AND NOT attisdropped), '') AS current_name
FROM cellshift.classified_column
WHERE relation = saved_oid AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = saved_oid AND attname = column_name::name)
UNION ALL
SELECT relation, attname::text COLLATE "default", saved_label, coalesce(label, '')
FROM cellshift.followed_label AS followed JOIN pg_attribute ON (attrelid, attnum) = (relation, column_number)
WHERE label IS DISTINCT FROM saved_label
    AND EXISTS (SELECT FROM cellshift.column_label AS other WHERE (other.relation, other.column_number) = (followed.relation, followed.column_number));
