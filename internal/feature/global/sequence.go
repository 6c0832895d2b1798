package global

import "context"

const readSequencesSQL = `
	SELECT array_agg(cellshift.quote_table(sequence_oid)), array_agg(CASE WHEN has_sequence_privilege(sequence_oid, 'SELECT, USAGE') THEN pg_sequence_last_value(sequence_oid) END)
	FROM unnest($1::oid[]) root, cellshift.list_global_sequences(root)`

const advanceSequencesSQL = `
	SELECT setval(seqrelid, home_value) FROM unnest($1::text[], $2::bigint[]) AS home(quoted_name, home_value) JOIN pg_sequence ON seqrelid = to_regclass(quoted_name)
	WHERE CASE WHEN home_value BETWEEN seqmin AND seqmax AND has_sequence_privilege(seqrelid, 'UPDATE') AND has_sequence_privilege(seqrelid, 'SELECT, USAGE')
		THEN seqcycle OR coalesce(sign(home_value::numeric - pg_sequence_last_value(seqrelid)) = sign(seqincrement), true) END`

// copySequences advances the sequences of the changed tables to the home's positions. A replica that becomes the home then repeats no value, not even a deleted row's.
func (batch *batch) copySequences(ctx context.Context) error {
	var oids []uint32
	for _, current := range batch.tables {
		if current.needsComparison || len(current.changed) > 0 {
			oids = append(oids, current.home.OID)
		}
	}
	var names []string
	var values []*int64
	if err := batch.home.QueryRow(ctx, readSequencesSQL, oids).Scan(&names, &values); err != nil || len(names) == 0 {
		return err
	}
	_, err := batch.replica.Exec(ctx, advanceSequencesSQL, names, values)
	return err
}
