package authority

import (
	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// GetRoutedAddress returns the address that routers receive. It has the cell's ID once the database has saved that.
func GetRoutedAddress(cell *authorityv1.Cell) *cellshiftv1.CellAddress {
	address := proto.CloneOf(cell.GetAddress())
	if address != nil && cell.GetState() == authorityv1.CellState_CELL_STATE_READY {
		address.Id = cell.GetIdentity()
	}
	return address
}
