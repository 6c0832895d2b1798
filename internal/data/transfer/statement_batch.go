package transfer

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// statementBatch runs single statements in one round trip of the extended protocol, and streams their rows in binary.
type statementBatch struct {
	messages   pgconn.Batch
	statements []batchedStatement
}

type batchedStatement struct {
	// table is nil if the statement's failure concerns no single table.
	table     *Table
	handleRow func(row [][]byte) error
}

// tableError is the failure of a statement on one table.
type tableError struct {
	table *Table
	cause error
}

func (err *tableError) Error() string { return fmt.Sprintf("%s: %v", err.table.GetName(), err.cause) }

func (err *tableError) Unwrap() error { return err.cause }

// queueCommands adds statements whose results are ignored.
func (batch *statementBatch) queueCommands(statements ...string) {
	for _, sql := range statements {
		batch.queueQuery(nil, sql, nil)
	}
}

// queueQuery adds a statement. A row is valid only during the call of handleRow, which may be nil.
func (batch *statementBatch) queueQuery(table *Table, sql string, handleRow func(row [][]byte) error) {
	batch.messages.ExecParams(sql, nil, nil, nil, []int16{pgtype.BinaryFormatCode})
	batch.statements = append(batch.statements, batchedStatement{table: table, handleRow: handleRow})
}

func (batch *statementBatch) queueParameterized(table *Table, sql string, parameters [][]byte, typeOIDs []uint32, formats []int16) {
	batch.messages.ExecParams(sql, parameters, typeOIDs, formats, nil)
	batch.statements = append(batch.statements, batchedStatement{table: table})
}

// executeStatements returns the first error, as a *tableError if its statement has a table and the connection has survived.
func (batch *statementBatch) executeStatements(ctx context.Context, conn *pgx.Conn) (err error) {
	results := conn.PgConn().ExecBatch(ctx, &batch.messages)
	index := 0
	for err == nil && results.NextResult() {
		rows, handleRow := results.ResultReader(), batch.statements[index].handleRow
		for err == nil && rows.NextRow() {
			if handleRow != nil {
				err = handleRow(rows.Values())
			}
		}
		_, closeErr := rows.Close()
		if err = cmp.Or(err, closeErr); err == nil {
			index++
		}
	}
	if err = cmp.Or(err, results.Close()); err != nil && !conn.IsClosed() && index < len(batch.statements) && batch.statements[index].table != nil {
		return &tableError{table: batch.statements[index].table, cause: err}
	}
	return err
}
