package idrange

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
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
	// hasStaleCache is true for a move's target for which CheckOrder will return ErrCachedValues. Shares above the source's would be wasted.
	hasStaleCache bool
}

// openSurvey installs this package's objects in a cell, and reads it. The caller closes the survey's conn.
func openSurvey(ctx context.Context, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) (*survey, error) {
	current, err := connectSurvey(ctx, name, dsn)
	if err != nil {
		return nil, err
	}
	if err = current.installObjects(ctx); err == nil {
		err = current.readCell(ctx, schema, true)
	}
	if err == nil {
		err = current.takeExceededSequence(ctx)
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
	return &survey{conn: conn, cellName: name}, nil
}

func (s *survey) readCell(ctx context.Context, schema *tenancy.Schema, hasShareTable bool) (err error) {
	s.sequences, err = listSequences(ctx, s.conn, schema)
	if err != nil {
		return err
	}
	if err := s.readPositions(ctx, hasShareTable); err != nil {
		return err
	}
	if err := s.probeColumns(ctx); err != nil {
		return err
	}
	return s.probeResets(ctx)
}

// takeExceededSequence reads and clears cellshift.exceeded_sequence. If no grant follows, the transaction's next attempt sets it again.
func (s *survey) takeExceededSequence(ctx context.Context) error {
	var name string
	err := s.conn.QueryRow(ctx, `SELECT COALESCE((SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = last_value::oid), ''),
		setval('cellshift.exceeded_sequence', 0) FROM cellshift.exceeded_sequence WHERE last_value <> 0`).Scan(&name, nil)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	for _, state := range s.sequences {
		state.needsLargerShare = state.name == name
	}
	return err
}

func (s *survey) installObjects(ctx context.Context) error {
	var isInstalled bool
	err := s.conn.QueryRow(ctx, `SELECT to_regclass('cellshift.sequence_share') IS NOT NULL 
		AND obj_description(to_regproc('cellshift.offset_sequences'), 'pg_proc') IS NOT DISTINCT FROM $1`, installDigest).Scan(&isInstalled)
	if err != nil || isInstalled {
		return err
	}
	if _, err := s.conn.Exec(ctx, fmt.Sprintf("SELECT pg_advisory_xact_lock(%d);\n%s", shareLockKey, installSQL)); err != nil {
		return fmt.Errorf("create cellshift.sequence_share: %w", err)
	}
	return nil
}

// readPositions reads the shares and the positions under the share lock, so that they agree.
func (s *survey) readPositions(ctx context.Context, hasShareTable bool) error {
	batch := &pgx.Batch{}
	if hasShareTable {
		s.queueShareReads(batch)
	}
	for _, state := range s.sequences {
		batch.Queue(`SELECT last_value FROM ` + state.name).QueryRow(func(row pgx.Row) error {
			var value int64
			err := row.Scan(&value)
			state.position = state.toOrdinal(value)
			return err
		})
	}
	return s.conn.SendBatch(ctx, batch).Close()
}

func (s *survey) queueShareReads(batch *pgx.Batch) {
	batch.Queue(`SELECT pg_advisory_xact_lock_shared($1)`, shareLockKey)
	batch.Queue(`SELECT concat_ws('/', $1::text, (SELECT oid FROM pg_database WHERE datname = current_database()),
			'cellshift.sequence_share'::regclass::oid, left(pg_walfile_name(pg_current_wal_lsn()), 8)), extract(epoch FROM pg_postmaster_start_time())::text,
		COALESCE((SELECT cell_index FROM cellshift.sequence_setting), -1)`, s.cellName).
		QueryRow(func(row pgx.Row) error { return row.Scan(&s.databaseID, &s.serverStart, &s.cellIndex) })
	batch.Queue(`SELECT sequence_name, is_descending, holder, first_value, last_value, base_value, is_ordered
		FROM cellshift.sequence_share ORDER BY sequence_name COLLATE "C"`).Query(s.scanShares)
}

func (s *survey) scanShares(rows pgx.Rows) error {
	var (
		key               sequenceKey
		holder            string
		first, last, base int64
		isOrdered         bool
	)
	_, err := pgx.ForEachRow(rows, []any{&key.name, &key.isDescending, &holder, &first, &last, &base, &isOrdered}, func() error {
		if isOrdered {
			s.orderedNames = append(s.orderedNames, key.name)
		}
		if index := slices.IndexFunc(s.sequences, func(state *sequence) bool { return state.sequenceKey == key }); index >= 0 {
			s.sequences[index].share = share{key.toOrdinal(first), key.toOrdinal(last), key.toOrdinal(base)}
			s.sequences[index].shareHolder = holder
		}
		return nil
	})
	return err
}

// probeColumns finds IDs that the application chose itself.
func (s *survey) probeColumns(ctx context.Context) error {
	batch := &pgx.Batch{}
	for _, state := range s.sequences {
		aggregate, atMost := "max", "<="
		if state.isDescending {
			aggregate, atMost = "min", ">="
		}
		for _, column := range state.probes {
			batch.Queue(pg.FormatSQL(`SELECT @aggregate@(@column@)::int8 FROM @table@ WHERE @column@ @at_most@ @bound@`, pg.Operands{
				"aggregate": aggregate, "column": column.column, "table": column.relation, "at_most": atMost,
				"bound": fmt.Sprint(state.toValue(state.getOutlierBound())),
			}),
			).QueryRow(func(row pgx.Row) error {
				var value *int64
				err := row.Scan(&value)
				if value != nil {
					state.highestID = max(state.highestID, state.toOrdinal(*value))
				}
				return err
			})
		}
	}
	if err := s.conn.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}

	batch = &pgx.Batch{}
	for _, state := range s.sequences {
		if state.highestID <= state.position || !state.share.contains(state.position) {
			continue
		}
		above, atMost := ">", "<="
		if state.isDescending {
			above, atMost = "<", ">="
		}
		for _, column := range state.probes {
			// last_value is read after the snapshot, so it covers every visible ID that the sequence issued.
			batch.Queue(pg.FormatSQL(`SELECT (SELECT true FROM @table@ WHERE @column@ @above@ (SELECT last_value FROM @sequence@) AND @column@ @at_most@ @last@ ORDER BY @column@ LIMIT 1) IS NOT NULL`, pg.Operands{
				"table": column.relation, "column": column.column, "above": above, "sequence": state.name, "at_most": atMost,
				"last": fmt.Sprint(state.toValue(state.share.last)),
			}),
			).QueryRow(func(row pgx.Row) error {
				var isOccupied bool
				err := row.Scan(&isOccupied)
				state.isShareOccupied = state.isShareOccupied || isOccupied
				return err
			})
		}
	}
	return s.conn.SendBatch(ctx, batch).Close()
}

// probeResets sets skippedCount for each column's sequence that is past its reset position, if no row has an ID between the start of the reserve and that position.
func (s *survey) probeResets(ctx context.Context) error {
	for _, state := range s.sequences {
		resetPosition := state.share.getResetPosition()
		if len(state.columns) == 0 || !state.share.contains(state.position) || state.position < resetPosition {
			continue
		}
		highestID := state.share.first
		for _, column := range state.probes {
			var lowest, highest int64
			if err := s.conn.QueryRow(ctx, pg.FormatSQL(`SELECT COALESCE(min(@column@)::int8, $1::int8), COALESCE(max(@column@)::int8, $1::int8) FROM @table@
				WHERE @column@ BETWEEN least($1::int8, $2::int8) AND greatest($1::int8, $2::int8)`, pg.Operands{"table": column.relation, "column": column.column}),
				state.toValue(state.share.first), state.toValue(resetPosition-1)).Scan(&lowest, &highest); err != nil {
				return err
			}
			highestID = max(highestID, state.toOrdinal(lowest), state.toOrdinal(highest))
		}
		if state.share.last-highestID >= (state.share.last-state.share.first)/reserveDivisor {
			state.skippedCount = resetPosition - highestID
		}
	}
	return nil
}

// getOutlierBound returns the highest ID that the shares must stay above. A sentinel row near
// the end of the type, or above 2^53, must not use up the sequence.
func (s *sequence) getOutlierBound() ordinal {
	ceiling := s.limit
	if safeBound := s.getBound(maxSafeInteger); s.position < safeBound {
		ceiling = min(ceiling, safeBound)
	}
	return max(ceiling-getDistance(s.position, ceiling)/exhaustionDivisor, s.position, s.share.last)
}
