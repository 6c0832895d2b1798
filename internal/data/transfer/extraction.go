package transfer

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// References has the distinct parent keys and shared keys that the rows of one page range name, as copyOutput.results.
type References [][]string

// getExtractionSQL returns the COPY for a rowDecoder.
func (table *Table) getExtractionSQL(pages PageRange) string {
	side := table.Source
	leading := sliceutil.Map(side.Key, qualifyColumn)
	return fmt.Sprintf("COPY (SELECT (%s)::text, %s %s) TO STDOUT%s;", strings.Join(leading, ")::text, ("), JoinColumns(table.copyColumns, side.GetValueSQL), side.getPagesSQL(pages), table.copyOptions)
}

func (table *Table) newRowDecoder(source *pgx.Conn, visit func(Row) error) *rowDecoder {
	return &rowDecoder{isBinary: table.copyOptions != "", keyCount: len(table.Source.Key), encoding: pg.GetEncoding(source), visit: visit}
}

// takeReferences checks and removes the last result of a page range's source script, which is that of GetFileNodeSQL.
func (output *copyOutput) takeReferences(heap Heap) (References, error) {
	last := len(output.results) - 1
	err := heap.CheckFileNode(output.results[last][0])
	output.results = output.results[:last]
	return output.results, err
}

// ExtractRows visits the tenant's rows in pages, in physical order and under one new snapshot.
// It prefers a standby, and does not repeat a read that has failed there after its first row.
func (applier *Applier) ExtractRows(ctx context.Context, table *Table, pages PageRange, visit func(Row) error) (references References, err error) {
	hasVisited := false
	extract := func(source *pgx.Conn, assertionSQL string) error {
		read := transfer{items: []item{{table: table, keyRange: Range{Pages: &pages}}}, sourcePrologue: assertionSQL}
		var visitErr error
		decoder := table.newRowDecoder(source, func(row Row) error {
			hasVisited, visitErr = true, visit(row)
			return visitErr
		})
		reader := &scriptReader{}
		stopWatching := context.AfterFunc(ctx, func() { _ = source.PgConn().Conn().Close() })
		err := sendQuery(source.PgConn(), read.getSourceScript())
		if err == nil {
			err = reader.readResponses(source.PgConn(), func(message pgproto3.BackendMessage) error {
				if data, isData := message.(*pgproto3.CopyData); isData {
					return decoder.decodeMessage(data.Data)
				}
				return nil
			})
		}
		switch {
		case !stopWatching():
			err = context.Cause(ctx)
		case err == nil:
			references, err = reader.outputs[0].takeReferences(pages.Heap)
			return err
		case visitErr == nil:
			err = &SourceError{cause: err}
		}
		pg.Close(source)
		return err
	}
	if applier.Standbys != nil && table.isReadableOnStandby() {
		if err := applier.Standbys.UseStandby(ctx, extract); err == nil || hasVisited {
			return references, err
		}
	}
	err = applier.Source.Use(ctx, func(source *pgx.Conn) error { return extract(source, "") })
	return references, err
}

// rowFilter passes the admitted rows of a page range from a pipeline's source to its target.
type rowFilter struct {
	item    *item
	decoder *rowDecoder
	forward func(pgproto3.BackendMessage) error
	// isAdmitted applies to the row in progress.
	isAdmitted bool
	volume     Volume
	message    pgproto3.CopyData
}

func (item *item) newRowFilter(source *pgx.Conn) *rowFilter {
	filter := &rowFilter{item: item}
	filter.decoder, item.loadedKeys = item.table.newRowDecoder(source, filter.forwardRow), nil
	return filter
}

// forwardMessage takes the place of filter.forward.
func (filter *rowFilter) forwardMessage(message pgproto3.BackendMessage) (err error) {
	data, isData := message.(*pgproto3.CopyData)
	switch {
	case isData && filter.decoder.isBinary && !filter.decoder.hasHeader:
		err = filter.forwardData(data.Data[:binaryHeaderBytes])
	case !isData && filter.decoder.isBinary:
		err = filter.forwardData(binaryTrailer)
	}
	switch {
	case err != nil:
		return err
	case isData:
		return filter.decoder.decodeMessage(data.Data)
	}
	return filter.forward(message)
}

func (filter *rowFilter) forwardData(data []byte) error {
	filter.message.Data = data
	return filter.forward(&filter.message)
}

func (filter *rowFilter) forwardRow(row Row) error {
	if row.IsFirst {
		filter.isAdmitted = filter.item.admit(row.Key)
	}
	if !filter.isAdmitted {
		return nil
	}
	if row.IsFirst {
		filter.volume.RowCount++
		filter.item.loadedKeys = append(filter.item.loadedKeys, row.Key)
	}
	filter.volume.ByteCount += int64(len(row.Data))
	return filter.forwardData(row.Data)
}

// CopyPages is CopyRanges for the rows in pages whose keys admit accepts. It calls admit before it sends each row, and again in each repetition.
func (applier *Applier) CopyPages(ctx context.Context, table *Table, pages PageRange, admit func(changelog.Key) bool, pace func(byteCount int) error, getEpilogue func(Volume) string) error {
	copied := transfer{
		items: []item{{table: table, keyRange: Range{Pages: &pages}, admit: admit}},
		pace:  pace, getEpilogue: func(_ int, volume Volume) string { return getEpilogue(volume) },
	}
	return applier.copyPreferringStandby(ctx, copied, applier.runResolvingConflicts)
}

// ListPageKeys returns the keys of the tenant's rows in pages of the source.
func (applier *Applier) ListPageKeys(ctx context.Context, table *Table, pages PageRange) ([]changelog.Key, error) {
	return queryKeys(ctx, applier.Source, "SELECT "+table.Source.GetKeySQL(table.Source.Key)+" "+table.Source.getPagesSQL(pages))
}

// ListPresentKeys returns those of keys for which the target has a row of the move.
func (applier *Applier) ListPresentKeys(ctx context.Context, table *Table, keys []changelog.Key) (present []changelog.Key, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	side := table.Target
	// The result is by position, because equal keys can differ as text.
	query := fmt.Sprintf("SELECT cellshift_ordinal FROM (SELECT * FROM %s) cellshift_key WHERE (SELECT %s %s)", GetKeyRelationSQL(side.Key, side.mapKeys(side.Table, side.Key, keys)),
		"bool_or("+side.getImportedPredicate()+")", side.getFromSQL(side.getKeyMatchSQL()))
	err = applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, query, pgx.QueryExecModeExec) // ForEachRow reports the error.
		var ordinal int
		_, err := pgx.ForEachRow(rows, []any{&ordinal}, func() error {
			present = append(present, keys[ordinal-1])
			return nil
		})
		return err
	})
	return present, err
}

// getKeyMatchSQL returns the condition that the selected row has the key of the row called cellshift_key.
func (side Side) getKeyMatchSQL() string {
	return strings.Join(sliceutil.Map(side.Key, func(column tenancy.Column) string {
		return column.GetComparison(Alias, "=", "cellshift_key."+column.Quote())
	}), " AND ")
}

// KeyLocation is where the source has the row with one key.
type KeyLocation struct {
	// Key is the text that a Row of that key has.
	Key changelog.Key
	// HeapOID is 0 if there is no such row.
	HeapOID, Page uint32
}

// LocateKeys returns the current location of each of keys, whoever owns its row.
func (applier *Applier) LocateKeys(ctx context.Context, table *Table, keys []changelog.Key) (locations []KeyLocation, err error) {
	side := table.Source
	query := pg.FormatSQL(`SELECT cellshift_key.cellshift_text, coalesce(found.heap, 0), coalesce(found.page, 0) FROM (SELECT *, @key@ AS cellshift_text FROM @keys@) cellshift_key
		LEFT JOIN LATERAL (SELECT @alias@.tableoid, (@alias@.ctid::text::point)[0]::int8 @from@ LIMIT 1) found(heap, page) ON true ORDER BY cellshift_key.cellshift_ordinal`, pg.Operands{
		"key": side.GetKeySQL(side.Key), "keys": GetKeyRelationSQL(side.Key, keys), "alias": Alias, "from": side.getFromSQL(side.getKeyMatchSQL()),
	})
	err = applier.Source.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, query, pgx.QueryExecModeExec) // ForEachRow reports the error.
		var values []string
		var location KeyLocation
		_, err := pgx.ForEachRow(rows, []any{&values, &location.HeapOID, &location.Page}, func() error {
			location.Key = changelog.NewKey(values...)
			locations = append(locations, location)
			return nil
		})
		return err
	})
	return locations, err
}
