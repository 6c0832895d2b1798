package idrange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// maxSafeInteger is the largest integer that a JavaScript number holds exactly.
const maxSafeInteger = 1<<53 - 1

var errUnknownCell = errors.New("cell is not registered")

// survey is the state of one cell's sequences, with the session that read it.
type survey struct {
	conn     *pgx.Conn
	cellName domain.CellName
	// databaseID changes when the database is cloned, restored or promoted, since it may then
	// have lost the record of IDs that were issued and have already moved.
	databaseID  string
	serverStart string
	// holder is databaseID with the ledger's addition.
	holder       string
	cellIndex    int
	sequences    []*sequence
	orderedNames []string
	// allowedJumps has the tenancy file's allowed_sequence_jumps as patterns of LIKE, and hasCurrentSettings is true if the cell has stored them.
	allowedJumps       []string
	hasCurrentSettings bool
	// knownCells are the cells that the fence has recorded.
	knownCells []domain.CellName
	// limitedNames are the sequences whose limits Cellshift has replaced, and supplyingNames those that can supply tenants' rows.
	limitedNames   []string
	supplyingNames map[string]bool
	// maxLockTimeout is the longest time for which an ordinary change of limits may block nextval.
	maxLockTimeout time.Duration
	// groupDuration is the time for which a transaction starts further changes of limits.
	groupDuration time.Duration
	// blockers has, by the name of a sequence, what has prevented a change of its limits.
	blockers map[string]string
	// skipsOrder is true for the target of a move that blockers delay. Shares above the source's would be wasted.
	skipsOrder bool
}

// openSurvey installs this package's objects in a cell, and reads it. The caller closes the survey's conn.
func openSurvey(ctx context.Context, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) (*survey, error) {
	current, err := connectSurvey(ctx, name, dsn)
	if err != nil {
		return nil, err
	}
	if err = current.installObjects(ctx); err == nil {
		err = current.readCell(ctx, schema, true, true)
	}
	if err != nil {
		pg.Close(current.conn)
		return nil, err
	}
	return current, nil
}

func connectSurvey(ctx context.Context, name domain.CellName, dsn domain.DSN) (*survey, error) {
	config, err := pg.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	// Each batch is then a single write, so the server commits it even if this process is paused.
	config.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol
	config.RuntimeParams["lock_timeout"] = "2s"
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect to primary: %w", err)
	}
	return &survey{conn: conn, cellName: name, maxLockTimeout: tenancy.DefaultSequenceLockTimeout, groupDuration: defaultGroupDuration}, nil
}

func (s *survey) readCell(ctx context.Context, schema *tenancy.Schema, hasIDRangeTable, hasLimitTable bool) (err error) {
	s.maxLockTimeout, s.allowedJumps = schema.SequenceLockTimeout, schema.AllowedSequenceJumps.FormatLikePatterns()
	s.sequences, s.supplyingNames, err = listSequences(ctx, s.conn, schema)
	if err != nil {
		return err
	}
	if err := s.readPositions(ctx, hasIDRangeTable, hasLimitTable); err != nil {
		return err
	}
	if hasIDRangeTable {
		if s.knownCells, err = fence.ListKnownCells(ctx, s.conn); err != nil {
			return err
		}
	}
	return s.probeColumns(ctx)
}

func (s *survey) installObjects(ctx context.Context) error {
	var isInstalled bool
	err := s.conn.QueryRow(ctx, `SELECT to_regclass('cellshift.sequence_share') IS NOT NULL 
		AND obj_description(to_regproc('cellshift.offset_sequences'), 'pg_proc') IS NOT DISTINCT FROM $1`, installDigest).Scan(&isInstalled)
	if err != nil {
		return err
	}
	sql := "SELECT cellshift.reconcile_column_counts()"
	if !isInstalled {
		sql = fmt.Sprintf("SELECT pg_advisory_xact_lock(%d);\n%s\n%s", idRangeLockKey, installSQL, sql)
	}
	if _, err := s.conn.Exec(ctx, sql); err != nil {
		return fmt.Errorf("update the objects for sequence shares: %w", err)
	}
	return nil
}

func (s *survey) uninstallObjects(ctx context.Context) error {
	var hasLimitTable bool
	if err := s.conn.QueryRow(ctx, `SELECT to_regclass('cellshift.sequence_limit') IS NOT NULL`).Scan(&hasLimitTable); err != nil {
		return err
	}
	if hasLimitTable {
		batch := &pgx.Batch{}
		// Without a row, a migration's new sequence gets no limits.
		batch.Queue(`DELETE FROM cellshift.sequence_setting`)
		s.queueLimitRead(batch)
		if err := s.conn.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		if err := s.changeLimits(ctx, sliceutil.Map(s.limitedNames, newRestoration)); err != nil {
			return err
		}
	}
	_, err := s.conn.Exec(ctx, uninstallSQL)
	return err
}

// readPositions reads the shares and the positions under the share lock, so that they agree.
func (s *survey) readPositions(ctx context.Context, hasIDRangeTable, hasLimitTable bool) error {
	batch := &pgx.Batch{}
	if hasIDRangeTable {
		s.queueIDRangeReads(batch)
	}
	if hasLimitTable {
		s.queueLimitRead(batch)
	}
	for _, state := range s.sequences {
		batch.Queue(`SELECT last_value, is_called FROM ` + state.name).QueryRow(func(row pgx.Row) error {
			var value int64
			err := row.Scan(&value, &state.isCalled)
			state.position = state.toOrdinal(value)
			return err
		})
	}
	return s.conn.SendBatch(ctx, batch).Close()
}

func (s *survey) queueIDRangeReads(batch *pgx.Batch) {
	batch.Queue(`SELECT pg_advisory_xact_lock_shared($1)`, idRangeLockKey)
	batch.Queue(`SELECT concat_ws('/', $1::text, (SELECT oid FROM pg_database WHERE datname = current_database()),
			'cellshift.sequence_share'::regclass::oid, left(pg_walfile_name(pg_current_wal_lsn()), 8)), extract(epoch FROM pg_postmaster_start_time())::text,
		COALESCE((SELECT cell_index FROM cellshift.sequence_setting), -1),
		EXISTS (SELECT FROM cellshift.sequence_setting s WHERE to_jsonb(s) -> 'allowed_jumps' = to_jsonb(coalesce($2::text[], '{}')))`, s.cellName, s.allowedJumps).
		QueryRow(func(row pgx.Row) error {
			return row.Scan(&s.databaseID, &s.serverStart, &s.cellIndex, &s.hasCurrentSettings)
		})
	batch.Queue(`SELECT sequence_name, is_descending, holder, first_value, last_value, base_value, ` + remapBaseSQL + `, is_ordered
		FROM cellshift.sequence_share s ORDER BY sequence_name COLLATE "C"`).Query(s.scanIDRanges)
}

func (s *survey) scanIDRanges(rows pgx.Rows) error {
	var (
		key                          sequenceKey
		holder                       string
		first, last, base, remapBase int64
		isOrdered                    bool
	)
	_, err := pgx.ForEachRow(rows, []any{&key.name, &key.isDescending, &holder, &first, &last, &base, &remapBase, &isOrdered}, func() error {
		if isOrdered {
			s.orderedNames = append(s.orderedNames, key.name)
		}
		if state := s.findSequence(key); state != nil {
			state.cellRange, state.rangeOwner = cellRange{key.toOrdinal(first), key.toOrdinal(last), key.toOrdinal(base), key.toOrdinal(remapBase)}, holder
		}
		return nil
	})
	return err
}

// findSequence returns nil if the sequence needs no share.
func (s *survey) findSequence(key sequenceKey) *sequence {
	index := slices.IndexFunc(s.sequences, func(state *sequence) bool { return state.sequenceKey == key })
	if index < 0 {
		return nil
	}
	return s.sequences[index]
}

func (s *survey) queueLimitRead(batch *pgx.Batch) {
	batch.Queue(`SELECT name, seqincrement < 0, seqmin, seqmax, seqstart, min_value, max_value, start_value, has_applied_limits, first_usable_value, demand, is_exhausted, granted_name
		FROM (SELECT *, (pg_identify_object('pg_class'::regclass, seqrelid, 0)).identity AS name FROM cellshift.declared_sequence WHERE is_limited) AS limited
		JOIN cellshift.sequence_limit ON relation = seqrelid
		LEFT JOIN cellshift.usable_share ON sequence_name = name AND is_descending = (seqincrement < 0)`).Query(func(rows pgx.Rows) error {
		var (
			key              sequenceKey
			actual, declared struct{ min, max, start int64 }
			hasAppliedLimits bool
			firstUsable      *int64
			demand           ordinal
			isExhausted      bool
			grantedName      string
		)
		_, err := pgx.ForEachRow(rows, []any{&key.name, &key.isDescending, &actual.min, &actual.max, &actual.start,
			&declared.min, &declared.max, &declared.start, &hasAppliedLimits, &firstUsable, &demand, &isExhausted, &grantedName}, func() error {
			s.limitedNames = append(s.limitedNames, key.name)
			if state := s.findSequence(key); state != nil {
				state.actual, state.declared = key.newLimits(actual.min, actual.max, actual.start), key.newLimits(declared.min, declared.max, declared.start)
				state.hasAppliedLimits, state.demand, state.isMarkedExhausted, state.grantedName = hasAppliedLimits, demand, isExhausted, grantedName
				if firstUsable != nil {
					state.firstUsable = key.toOrdinal(*firstUsable)
				}
			}
			return nil
		})
		return err
	})
}

// queueProbes passes to record the highest ID up to bound in each of the sequence's probes that has one.
func (s *sequence) queueProbes(batch *pgx.Batch, bound ordinal, record func(id ordinal)) {
	aggregate, atMost := "max", "<="
	if s.isDescending {
		aggregate, atMost = "min", ">="
	}
	for _, column := range s.probes {
		batch.Queue(pg.FormatSQL(`SELECT @aggregate@(@column@)::int8 FROM @table@ WHERE @column@ @at_most@ @bound@`, pg.Operands{
			"aggregate": aggregate, "column": column.column, "table": column.relation, "at_most": atMost, "bound": fmt.Sprint(s.toValue(bound)),
		})).QueryRow(func(row pgx.Row) error {
			var value *int64
			err := row.Scan(&value)
			if value != nil {
				record(s.toOrdinal(*value))
			}
			return err
		})
	}
}

// probeColumns finds IDs that the application chose itself.
func (s *survey) probeColumns(ctx context.Context) error {
	batch := &pgx.Batch{}
	for _, state := range s.sequences {
		state.queueProbes(batch, state.getOutlierBound(), func(id ordinal) { state.highestID = max(state.highestID, id) })
	}
	if err := s.conn.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}

	batch = &pgx.Batch{}
	for _, state := range s.sequences {
		if state.highestID <= state.position || !state.cellRange.contains(state.position) {
			continue
		}
		above, atMost, blockEnd := ">", "<=", "least(last_value::numeric + %d, %d)"
		if state.isDescending {
			above, atMost, blockEnd = "<", ">=", "greatest(last_value::numeric - %d, %d)"
		}
		lastValue := state.toValue(state.cellRange.last)
		for _, column := range state.probes {
			// last_value is read after the snapshot, so it covers every visible ID that the sequence issued.
			// A client that allocates IDs in blocks also uses the values between last_value and the next one.
			batch.Queue(pg.FormatSQL(`SELECT (SELECT true FROM @table@ WHERE @column@ @above@ (SELECT @block_end@::int8 FROM @sequence@) AND @column@ @at_most@ @last@ ORDER BY @column@ LIMIT 1) IS NOT NULL`, pg.Operands{
				"table": column.relation, "column": column.column, "above": above, "sequence": state.name, "at_most": atMost,
				"block_end": fmt.Sprintf(blockEnd, state.step-1, lastValue), "last": fmt.Sprint(lastValue),
			}),
			).QueryRow(func(row pgx.Row) error {
				var isOccupied bool
				err := row.Scan(&isOccupied)
				state.isIDRangeOccupied = state.isIDRangeOccupied || isOccupied
				return err
			})
		}
	}
	return s.conn.SendBatch(ctx, batch).Close()
}

// getOutlierBound returns the highest ID that the shares must stay above. A sentinel row near
// the end of the type, or above 2^53, must not use up the sequence.
func (s *sequence) getOutlierBound() ordinal {
	ceiling := s.getLimit()
	if safeBound := s.getBound(maxSafeInteger); s.position < safeBound {
		ceiling = min(ceiling, safeBound)
	}
	return max(ceiling-getDistance(s.position, ceiling)/exhaustionDivisor, s.position, s.cellRange.last)
}
