#!/usr/bin/env bash
# A client of the package direct has RetryTimeout = 1 ms, because its application retries IsRefused itself. After a move, with the
# controllers up, a later RunTransaction must reach the new owner. CONTROL=1 uses the default RetryTimeout.
# Requires go.
. "$(dirname "$0")/../lib.sh"
cat >"$work_directory/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/cellshift/cellshift/direct"
	"github.com/jackc/pgx/v5"
)

func main() {
	config := direct.Config{
		Endpoints: strings.Split(os.Getenv("CELLSHIFT_ENDPOINTS"), ","), Token: os.Getenv("CELLSHIFT_TOKEN"), ConnectionSettings: os.Args[1],
	}
	if os.Getenv("CONTROL") == "" {
		config.RetryTimeout = time.Millisecond
	}
	client, err := direct.New(config)
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	updateRow := func() error {
		return client.RunTransaction(ctx, "1", pgx.TxOptions{}, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, "UPDATE proj SET n = n + 1 WHERE id = 1")
			return err
		})
	}
	if err := updateRow(); err != nil {
		log.Fatalf("transaction before the move: %v", err)
	}
	if err := exec.Command("cellshift", "move", "start", "1", "--to", "cell-2", "--wait", "--timeout", "60s").Run(); err != nil {
		log.Fatalf("move: %v", err)
	}
	failureCount := 0
	for ; failureCount < 50 && updateRow() != nil; failureCount++ {
		time.Sleep(200 * time.Millisecond)
	}
	if err := updateRow(); err != nil {
		fmt.Printf("%d failures, then: %v", failureCount, err)
	}
}
GO
go build -C "$(dirname "$0")" -o "$work_directory/direct_client" "$work_directory/main.go" || exit
start_cluster; create_fixture; register_cells
password=${CELL_1_APP_DSN#*://app:}
failure=$("$work_directory/direct_client" "user=app password=${password%%@*} sslmode=disable") || exit
expect_equal "error of a transaction 10 s after the move" "" "$failure"
finish_case
