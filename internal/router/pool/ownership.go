package pool

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
)

var errOwnershipEnded = errors.New("the tenant has left the cell")

// Ownership is a cell's uninterrupted possession of a tenant.
type Ownership struct {
	Tenant domain.TenantKey
	// Epoch is that of a route from before the read. A tenant that has left and returned has a higher one.
	Epoch domain.Epoch
}

type ownershipSet map[Ownership]bool

// removeEnded keeps the ownerships that primary still has.
func (set ownershipSet) removeEnded(primary *Server) error {
	ownerships := slices.Collect(maps.Keys(set))
	values := make([]string, len(ownerships))
	for index, ownership := range ownerships {
		values[index] = fmt.Sprintf("(%d, %s, '{%d}'::pg_catalog.int8[])", index, EncodeText(string(ownership.Tenant)), ownership.Epoch)
	}
	rows, err := primary.runQuery(`SELECT cellshift.is_owned(tenant) AND NOT EXISTS (SELECT FROM cellshift.find_later_epochs(ARRAY[tenant], epochs))
		FROM (VALUES ` + strings.Join(values, ", ") + `) AS ownership (key_position, tenant, epochs) ORDER BY key_position`)
	for index, row := range rows {
		if row[0] != "t" {
			delete(set, ownerships[index])
		}
	}
	return err
}
