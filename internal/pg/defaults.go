package pg

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// ConnectWithDefaults opens a session outside the pool, with the settings that the server, the database and a login trigger
// give to any client. Its search_path is the application's, so a statement must qualify every name.
func (pool *Pool) ConnectWithDefaults(ctx context.Context) (*pgx.Conn, error) {
	config := pool.pool.Config().ConnConfig
	config.RuntimeParams = GetKeepaliveSettings()
	config.RuntimeParams["application_name"], config.RuntimeParams["client_encoding"] = initialSettings["application_name"], "UTF8"
	conn, err := ConnectConfig(keepLoginSettings(ctx), config)
	if err != nil {
		return nil, fmt.Errorf("connect to primary: %w", err)
	}
	return conn, nil
}
