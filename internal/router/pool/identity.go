package pool

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/routes"
)

// checkIdentity fails unless the backend's database is that of cell. An address can lead to any database.
func (c *connection) checkIdentity(cell *routes.Cell) error {
	err := pg.CheckCellIdentity(cell.Name, cell.ID, func(sql string) (string, error) {
		rows, err := c.Query(sql)
		if err != nil {
			return "", err
		}
		return rows[0][0], nil
	})
	if err != nil {
		return fmt.Errorf("check the identity of %s: %w", c.host, err)
	}
	return nil
}
