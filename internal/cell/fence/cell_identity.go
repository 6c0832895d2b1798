package fence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// CellIdentity is a database's record of its registration. Every copy of the database has it too.
type CellIdentity struct {
	Name domain.CellName
	ID   string
}

// ReadCellIdentity returns the zero value if none is saved. conn must not be in a transaction.
func ReadCellIdentity(ctx context.Context, conn *pgx.Conn) (identity CellIdentity, err error) {
	err = conn.QueryRow(ctx, "SELECT cell_name, cell_id FROM cellshift.cell_identity").Scan(&identity.Name, &identity.ID)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) && !pg.HasCode(err, pgerrcode.UndefinedTable) {
		return identity, fmt.Errorf("read cellshift.cell_identity: %w", err)
	}
	return identity, nil
}

// SaveCellIdentity needs an installed fence. It writes nothing if identity is already saved.
func SaveCellIdentity(ctx context.Context, conn *pgx.Conn, identity CellIdentity) error {
	if saved, err := ReadCellIdentity(ctx, conn); err != nil || saved == identity {
		return err
	}
	if _, err := conn.Exec(ctx, `INSERT INTO cellshift.cell_identity (cell_name, cell_id) VALUES ($1, $2)
		ON CONFLICT (singleton) DO UPDATE SET cell_name = $1, cell_id = $2`, identity.Name, identity.ID); err != nil {
		return fmt.Errorf("write cellshift.cell_identity: %w", err)
	}
	return nil
}
