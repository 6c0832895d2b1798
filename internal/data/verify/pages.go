package verify

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// rowHashBytes is the size of a hash and a ctid in their binary forms.
	rowHashBytes = 14
	// lookupSettingsSQL keeps the planner from reading a whole table for one page of keys or positions.
	lookupSettingsSQL = "SET LOCAL enable_seqscan = off;"
)

// Position is the ctid of a row.
type Position struct {
	Page uint32
	Item uint16
}

// RowHash has the hash of all compared columns of one row, which include its key.
type RowHash struct {
	Hash uint64
	Position
}

// ListRowHashes reads the tenant's rows in pages of one side of table.
func (view View) ListRowHashes(ctx context.Context, table *transfer.Table, side transfer.Side, pages transfer.PageRange) ([]RowHash, error) {
	results, err := view.runScript(ctx, fmt.Sprintf("%sSELECT encode(string_agg(int8send(%s) || tidsend(%s.ctid), ''), 'hex'), %s %s;%sCOMMIT",
		view.Snapshot.GetBeginSQL(), getRowHashSQL(table, side), transfer.Alias, view.getCountSQL(pages.Heap.OID), side.GetRangeSQL(transfer.Range{Pages: &pages}), pages.Heap.GetFileNodeSQL()))
	if err != nil {
		return nil, fmt.Errorf("hash the rows of %s: %w", pages.Heap.Name, err)
	}
	encoded, err := hex.DecodeString(results[0])
	if err != nil {
		return nil, err
	}
	hashes := make([]RowHash, 0, len(encoded)/rowHashBytes)
	for row := range slices.Chunk(encoded, rowHashBytes) {
		hashes = append(hashes, RowHash{Hash: binary.BigEndian.Uint64(row), Position: Position{Page: binary.BigEndian.Uint32(row[8:]), Item: binary.BigEndian.Uint16(row[12:])}})
	}
	return hashes, pages.Heap.CheckFileNode(results[1])
}

// ListKeysAt returns the keys of the rows that the view has at positions of heap, which belongs to side.
func (view View) ListKeysAt(ctx context.Context, side transfer.Side, heap transfer.Heap, positions []Position) (keys []changelog.Key, err error) {
	ctids := sliceutil.Map(positions, func(position Position) string { return fmt.Sprintf(`"(%d,%d)"`, position.Page, position.Item) })
	err = view.useForLookups(ctx, func(conn *pgx.Conn) error {
		err := transfer.ForEachKey(ctx, conn, fmt.Sprintf("SELECT %s FROM ONLY %s %s WHERE ctid = ANY ('{%s}')", side.GetKeySQL(side.Key), heap.Name, transfer.Alias, strings.Join(ctids, ",")),
			func(key changelog.Key) error {
				keys = append(keys, key)
				return nil
			})
		if err != nil {
			return err
		}
		var fileNode string
		if err := conn.QueryRow(ctx, heap.GetFileNodeSQL(), pgx.QueryExecModeExec).Scan(&fileNode); err != nil {
			return err
		}
		return heap.CheckFileNode(fileNode)
	})
	return keys, err
}

func (view View) useForLookups(ctx context.Context, work func(*pgx.Conn) error) error {
	return view.Pool.UseSnapshot(ctx, view.Snapshot, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, lookupSettingsSQL); err != nil {
			return err
		}
		return work(conn)
	})
}

// ListDifferingKeys returns those of keys whose rows differ, in the text of the cells that have them. The table's key must be unique.
func (pair Pair) ListDifferingKeys(ctx context.Context, table *transfer.Table, keys []changelog.Key) (differing []changelog.Key, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	type keyedRow struct {
		key  changelog.Key
		hash int64
	}
	listRows := func(view View, side transfer.Side, rows *[]keyedRow) error {
		return view.useForLookups(ctx, func(conn *pgx.Conn) error {
			found, _ := conn.Query(ctx, fmt.Sprintf("SELECT %s, %s %s", side.GetKeySQL(side.Key), getRowHashSQL(table, side), side.GetOwnedKeysSQL(keys)), pgx.QueryExecModeExec)
			var values []string
			var hash int64
			_, err := pgx.ForEachRow(found, []any{&values, &hash}, func() error {
				*rows = append(*rows, keyedRow{changelog.NewKey(values...), hash})
				return nil
			})
			return err
		})
	}
	var source, target []keyedRow
	var group errgroup.Group
	group.Go(func() error { return listRows(pair.Source, table.Source, &source) })
	group.Go(func() error { return listRows(pair.Target, table.Target, &target) })
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("compare rows of %s by key: %w", table.GetName(), err)
	}
	surplus := map[keyedRow]int{}
	for _, row := range source {
		surplus[row]++
	}
	for _, row := range target {
		surplus[row]--
	}
	for row, count := range surplus {
		if count != 0 {
			differing = append(differing, row.key)
		}
	}
	return differing, nil
}
