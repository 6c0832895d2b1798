package transfer

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// checkScript is a series of statements on the target that take one round trip.
type checkScript []checkStatement

type checkStatement struct {
	sql       string
	handleRow func(row [][]byte) error
}

// addStatement appends sql. handleRow receives each row of its result, and may be nil.
func (script *checkScript) addStatement(sql string, handleRow func(row [][]byte) error) {
	*script = append(*script, checkStatement{sql, handleRow})
}

func (script checkScript) executeStatements(ctx context.Context, target *pgx.Conn) error {
	if len(script) == 0 {
		return nil
	}
	var sql strings.Builder
	for _, statement := range script {
		sql.WriteString(statement.sql + ";")
	}
	results, err := target.PgConn().Exec(ctx, sql.String()).ReadAll()
	if err != nil {
		return fmt.Errorf("check parent keys on target: %w", err)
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
