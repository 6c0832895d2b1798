#!/usr/bin/env bash
# A REPEATABLE READ transaction of the package direct begins with LOCK TABLE, waits for a writer of that table, and reads it.
# PostgreSQL takes the snapshot at the first query, after the lock. No move is involved.
# Expected: the read shows the writer's commit.
# CONTROL=1 runs the same function in a transaction of pgx alone.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
cat >"$work_directory/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/direct"
)

func runTransaction(ctx context.Context, work func(pgx.Tx) error) error {
	options := pgx.TxOptions{IsoLevel: pgx.RepeatableRead}
	conn, err := pgx.Connect(ctx, os.Args[1])
	if err != nil {
		return err
	}
	if os.Getenv("CONTROL") == "1" {
		return pgx.BeginTxFunc(ctx, conn, options, work)
	}
	client, err := direct.New(direct.Config{
		Endpoints: strings.Split(os.Getenv("CELLSHIFT_ENDPOINTS"), ","), Token: os.Getenv("CELLSHIFT_TOKEN"),
		ConnectionSettings: "user=app sslmode=disable password=" + conn.Config().Password,
	})
	if err != nil {
		return err
	}
	return client.RunTransaction(ctx, "1", options, work)
}

func main() {
	ctx, value := context.Background(), 0
	err := runTransaction(ctx, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "LOCK proj IN SHARE MODE"); err != nil {
			return err
		}
		return tx.QueryRow(ctx, "SELECT n FROM proj WHERE id = 1").Scan(&value)
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(value)
}
GO
(cd "${SOURCE_DIRECTORY:-$(dirname "$0")/../../..}" && go build -o "$work_directory/reader" "$work_directory/main.go") || exit
start_cluster
create_fixture
register_cells
open_session writer "$CELL_1_APP_DSN"
run_in_session writer "BEGIN; UPDATE proj SET n = 7 WHERE id = 1" || exit
"$work_directory/reader" "$CELL_1_APP_DSN" >"$work_directory/result" 2>&1 &
reader_pid=$!
wait_until 30 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_locks WHERE relation = 'proj'::regclass AND mode = 'ShareLock' AND NOT granted" 1 || exit
run_in_session writer COMMIT || exit
wait "$reader_pid"
expect_equal "value read under the table lock" 7 "$(cat "$work_directory/result")"
close_session writer
finish_case
