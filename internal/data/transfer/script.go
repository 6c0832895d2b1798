package transfer

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// checkScript is a series of statements on the target that take one round trip.
type checkScript []checkStatement

type checkStatement struct {
	// withSQL is an optional WITH clause of sql, which may modify data.
	withSQL, sql string
	handleRow    func(row [][]byte) error
}

// addStatement appends sql. handleRow receives each row of its result, and may be nil.
func (script *checkScript) addStatement(sql string, handleRow func(row [][]byte) error) {
	*script = append(*script, checkStatement{sql: sql, handleRow: handleRow})
}

func (script checkScript) getSQL() string {
	var sql strings.Builder
	for _, statement := range script {
		sql.WriteString(statement.withSQL + statement.sql + ";")
	}
	return sql.String()
}

// getAssertionSQL returns statements that fail with fence.FailedCheckSQL wherever a handleRow would be called.
func (script checkScript) getAssertionSQL() string {
	return checkScript(sliceutil.Map(script, func(statement checkStatement) checkStatement {
		if statement.handleRow != nil {
			statement.sql = fmt.Sprintf("SELECT %s FROM (%s) checked", fence.FailedCheckSQL, statement.sql)
		}
		return statement
	})).getSQL()
}

func (script checkScript) executeStatements(ctx context.Context, target *pgx.Conn) error {
	if len(script) == 0 {
		return nil
	}
	results, err := target.PgConn().Exec(ctx, script.getSQL()).ReadAll()
	return script.handleResults(results, err)
}

// receiveResults is executeStatements for a script whose getSQL has been sent.
func (script checkScript) receiveResults(ctx context.Context, target *pgx.Conn) error {
	if len(script) == 0 {
		return nil
	}
	results := []*pgconn.Result{{}}
	var serverError error
	for {
		received, err := target.PgConn().ReceiveMessage(ctx)
		if err != nil {
			return script.handleResults(nil, err)
		}
		switch message := received.(type) {
		case *pgproto3.DataRow:
			last := results[len(results)-1]
			last.Rows = append(last.Rows, sliceutil.Map(message.Values, bytes.Clone))
		case *pgproto3.CommandComplete:
			results = append(results, &pgconn.Result{})
		case *pgproto3.ErrorResponse:
			serverError = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return script.handleResults(results, serverError)
		}
	}
}

func (script checkScript) handleResults(results []*pgconn.Result, err error) error {
	if err != nil {
		return fmt.Errorf("check references on target: %w", err)
	}
	for index, statement := range script {
		for _, row := range results[index].Rows {
			if statement.handleRow != nil && err == nil {
				err = statement.handleRow(row)
			}
		}
	}
	return err
}
