// Package pg opens administrator sessions on a cell's primary and quotes SQL text.
package pg

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
)

const connectTimeout = 3 * time.Second

// Querier is the part of a connection, pool or transaction that runs statements.
type Querier interface {
	Exec(ctx context.Context, sql string, arguments ...any) (pgconn.CommandTag, error)
	Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// GetKeepaliveSettings returns the settings with which the server ends an idle session
// within 15 s after its client's host has disappeared. By default such a session keeps its
// locks for two hours. tcp_user_timeout is absent: it also ends a session whose client reads slowly.
func GetKeepaliveSettings() map[string]string {
	return map[string]string{"tcp_keepalives_idle": "5", "tcp_keepalives_interval": "3", "tcp_keepalives_count": "3"}
}

// ParseConfig returns the configuration of a session with pinned settings on
// whichever host of dsn is the primary.
func ParseConfig(dsn domain.DSN) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(string(dsn))
	if err != nil {
		return nil, RedactParseError(err, "DSN", "PostgreSQL URL or keyword/value string")
	}
	// In `user= password=SECRET`, the empty value takes the next word, which every connection error would print.
	for keyword, value := range map[string]string{"host": config.Host, "user": config.User, "dbname": config.Database} {
		if strings.HasPrefix(value, "password=") {
			return nil, fmt.Errorf("the DSN has no value for %s", keyword)
		}
	}
	pinSettings(config.RuntimeParams)
	expectedCell := config.RuntimeParams[expectedCellParameter]
	delete(config.RuntimeParams, expectedCellParameter)
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := setUpSession(ctx, conn); err != nil {
			return err
		}
		if err := checkExpectedCell(ctx, conn, expectedCell); err != nil || config.RuntimeParams[moverParameter] == "" {
			return err
		}
		return conn.Exec(ctx, markMoverSQL).Close()
	}
	config.OnNotice = closeAfterCancelledStandbyWait
	selectPrimary(&config.Config)
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectTimeout
	}
	return config, nil
}

// Connect opens a session as ParseConfig describes. Its text is lossless in every database encoding.
func Connect(ctx context.Context, dsn domain.DSN) (*pgx.Conn, error) {
	config, err := ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	conn, err := ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect to primary: %w", err)
	}
	return conn, nil
}

// ConnectConfig is Connect for a result of ParseConfig that the caller has adjusted.
func ConnectConfig(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if !needsTranscoding(conn) {
		disableBinaryFormats(conn)
		return conn, nil
	}
	defer Close(conn)
	encoding, err := readEncoding(ctx, conn)
	if err != nil {
		return nil, err
	}
	config = config.Copy()
	enableTranscoding(config, encoding)
	return ConnectConfig(ctx, config)
}

// ResetSession gives a session of Connect its initial settings, and releases its advisory locks. It keeps the prepared statements and the server's caches.
func ResetSession(ctx context.Context, conn *pgx.Conn) error {
	if conn.PgConn().TxStatus() != 'I' {
		return errors.New("the session is in a transaction")
	}
	if err := setUpSession(ctx, conn.PgConn()); err != nil {
		return err
	}
	return conn.PgConn().Exec(ctx, "SELECT pg_advisory_unlock_all(); "+markMoverSQL).Close()
}

// Close ends a session, also when the context of its work is cancelled.
func Close(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx) // The socket is closed in every case.
}
