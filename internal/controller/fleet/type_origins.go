package fleet

import (
	"context"
	"log/slog"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
)

// RenewShares serves the call of that name.
func (i *Inspector) RenewShares(request *cellshiftv1.RenewSharesRequest) (*cellshiftv1.RenewSharesResponse, error) {
	response, err := i.quotas.RenewShares(request)
	if err == nil {
		response.TypeOverrides = i.store.TypeOverrides.Get()
	}
	return response, err
}

// adoptTypeOrigins gives the types of a new cell, whose schema can be from a dump, the origins that they have on the first ready cell that answers.
// If none does, preflight refuses a move between cells that disagree.
func (i *Installer) adoptTypeOrigins(ctx context.Context, added session) error {
	for _, name := range i.cells.listReadyCellNames() {
		var origins fence.TypeOrigins
		readContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
		err := i.cells.useCell(readContext, string(name), func(s session) (err error) {
			origins, err = fence.ReadTypeOrigins(readContext, s)
			return err
		})
		cancel()
		if err == nil {
			// A cell that a recovery adds has fence rows, and routers have shown its numbers.
			return fence.ExecuteDDL(ctx, added.Conn, origins.FormatAdoption()+" WHERE NOT EXISTS (SELECT FROM cellshift.ownership)")
		}
		slog.Warn("cannot read the origins of a cell's types", "cell", name, "error", err)
	}
	return nil
}
