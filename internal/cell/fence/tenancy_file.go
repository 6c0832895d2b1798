package fence

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// ReadTenancyFile returns nil if the cell has no saved file. conn must not be in a transaction.
func ReadTenancyFile(ctx context.Context, conn *pgx.Conn) (content []byte, err error) {
	err = conn.QueryRow(ctx, "SELECT content FROM cellshift.tenancy_file").Scan(&content)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) && !pg.HasCode(err, pgerrcode.UndefinedTable) {
		return nil, fmt.Errorf("read cellshift.tenancy_file: %w", err)
	}
	return content, nil
}

// SaveTenancyFile needs an installed fence. It writes nothing if content is already saved.
func SaveTenancyFile(ctx context.Context, conn *pgx.Conn, content []byte) error {
	if saved, err := ReadTenancyFile(ctx, conn); err != nil || bytes.Equal(saved, content) {
		return err
	}
	if _, err := conn.Exec(ctx, "INSERT INTO cellshift.tenancy_file (content) VALUES ($1) ON CONFLICT (singleton) DO UPDATE SET content = $1", content); err != nil {
		return fmt.Errorf("write cellshift.tenancy_file: %w", err)
	}
	return nil
}
