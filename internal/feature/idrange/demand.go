package idrange

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// recordDemandSQL compares each sequence's count of calls with the one of the previous poll, in $1 and $2. Each call of nextval
// that needs the sequence's page reads it once, and the statistics count that whether or not the transaction commits.
const recordDemandSQL = `
	WITH counted AS MATERIALIZED (
		SELECT seqrelid, pg_stat_get_blocks_fetched(seqrelid) AS call_count, abs(seqincrement::numeric) * seqcache AS values_per_call, seqmax::numeric - seqmin AS range_size
		FROM cellshift.sequence_limit JOIN pg_sequence ON seqrelid = relation WHERE seqmax::numeric - seqmin < $3
	), recorded AS (
		UPDATE cellshift.sequence_limit SET demand = least(drawn_count, $3)
		FROM counted JOIN unnest($1::oid[], $2::bigint[]) AS previous(seqrelid, call_count) USING (seqrelid),
		LATERAL (SELECT (counted.call_count - previous.call_count) * values_per_call) AS drawn(drawn_count)
		WHERE relation = seqrelid AND drawn_count >= range_size AND least(drawn_count, $3) > demand RETURNING relation)
	SELECT array_agg(seqrelid), array_agg(call_count), EXISTS (TABLE recorded) FROM counted`

// DemandMeter notices a transaction that restarts a sequence and then uses up its share. The rollback restores the
// old position, so the share would never grow. A meter serves one session, and its zero value is ready for use.
type DemandMeter struct {
	sequenceOIDs []uint32
	callCounts   []int64
}

// RecordDemand reports whether a sequence has been called for a whole share since the previous call. AssignIDRanges then enlarges that share.
func (m *DemandMeter) RecordDemand(ctx context.Context, conn *pgx.Conn) (hasDemand bool, err error) {
	if err := conn.QueryRow(ctx, recordDemandSQL, m.sequenceOIDs, m.callCounts, minWideIDRangeSize/2).Scan(&m.sequenceOIDs, &m.callCounts, &hasDemand); err != nil {
		return false, fmt.Errorf("count the calls of the sequences: %w", err)
	}
	return hasDemand, nil
}
