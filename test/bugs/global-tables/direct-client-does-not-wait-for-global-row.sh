#!/usr/bin/env bash
# A sign-up inserts a global row on its home, and then references it on a replica through the package direct. No move or fault is involved.
# Expected: the write waits for the row, for up to 5 s, so each of 30 sign-ups succeeds.
# CONTROL=1 runs the same function in a transaction of pgx alone, on the same cell.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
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

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	ctx := context.Background()
	home, err := pgx.Connect(ctx, os.Args[1])
	requireNoError(err)
	replica, err := pgx.Connect(ctx, os.Args[2])
	requireNoError(err)
	client, err := direct.New(direct.Config{
		Endpoints: strings.Split(os.Getenv("CELLSHIFT_ENDPOINTS"), ","), Token: os.Getenv("CELLSHIFT_TOKEN"),
		ConnectionSettings: "user=app sslmode=disable password=" + home.Config().Password,
	})
	requireNoError(err)
	for id := 1; id <= 30; id++ {
		_, err := home.Exec(ctx, "INSERT INTO users VALUES ($1, 'user@example.com')", id)
		requireNoError(err)
		work := func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, "INSERT INTO member VALUES ($1, 3, $1)", id)
			return err
		}
		if os.Getenv("CONTROL") == "1" {
			err = pgx.BeginFunc(ctx, replica, work)
		} else {
			err = client.RunTransaction(ctx, "3", pgx.TxOptions{}, work)
		}
		if err != nil {
			fmt.Println(err)
		}
	}
}
GO
(cd "${SOURCE_DIRECTORY:-$(dirname "$0")/../../..}" && go build -o "$work_directory/sign_up" "$work_directory/main.go") || exit
start_cluster
create_global_fixture
register_global_cells
wait_for_replica || exit
"$work_directory/sign_up" "$CELL_1_APP_DSN" "$CELL_2_APP_DSN" >"$work_directory/errors" || exit
expect_equal "errors of the sign-ups" "" "$(sort "$work_directory/errors" | uniq -c)"
expect_equal "rows of member" 30 "$(run_on_target "SELECT count(*) FROM member")"
finish_case
