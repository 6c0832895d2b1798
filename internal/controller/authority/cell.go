package authority

import (
	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// GetRoutedAddress returns the address that routers receive. It has the TLS options of the cell's DSN, and its ID once the database has saved that.
func GetRoutedAddress(cell *authorityv1.Cell) *cellshiftv1.CellAddress {
	address := proto.CloneOf(cell.GetAddress())
	if address != nil && cell.GetState() == authorityv1.CellState_CELL_STATE_READY {
		address.Id = cell.GetIdentity()
	}
	if address != nil {
		address.SslMode, address.SslRootCertificate = pg.GetRequiredTLS(domain.DSN(cell.GetDsn()))
	}
	return address
}
