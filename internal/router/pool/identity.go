package pool

import (
	"fmt"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/routes"
)

// checkIdentity fails unless the backend's database is that of cell. An address can lead to any database.
// It passes for an earlier release's controller, which sends no ID, and schema, which lacks the function.
func (b *Backend) checkIdentity(cell *routes.Cell) error {
	if cell.ID == "" {
		return nil
	}
	rows, err := b.Query("SELECT cellshift.get_cell_identity()")
	switch expected := string(cell.Name) + "/" + cell.ID; {
	case pg.HasCode(err, pgerrcode.UndefinedFunction):
		return nil
	case err == nil && rows[0][0] != expected:
		return fmt.Errorf("%s leads to the database of cell %q, expected %q", b.host, rows[0][0], expected)
	}
	return err
}
