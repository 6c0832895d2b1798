package direct_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/direct"
)

func ExampleClient_RunTransaction() {
	client, err := direct.New(direct.Config{
		Endpoints:          strings.Split(os.Getenv("CELLSHIFT_ENDPOINTS"), ","),
		Token:              os.Getenv("CELLSHIFT_TOKEN"),
		ConnectionSettings: "user=app pool_max_conns=20",
	})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	ctx := context.Background()
	var starCount int
	err = client.RunTransaction(ctx, "42", pgx.TxOptions{}, func(tx pgx.Tx) error {
		return tx.QueryRow(ctx, "UPDATE projects SET stars = stars + 1 WHERE id = $1 RETURNING stars", 7).Scan(&starCount)
	})
	fmt.Println(starCount, err)
}
