package fleet

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/connquota"
)

// Fleet holds the parts of the package, all of which are safe for concurrent use.
type Fleet struct {
	Tenants    *TenantIndex
	Cells      *Connector
	Installer  *Installer
	Reconciler *Reconciler
	Registrar  *Registrar
	Recovery   *Recovery
	Inspector  *Inspector
	Admin      *Admin
	// Quotas divides the connections that the monitors find available.
	Quotas *connquota.Service

	store *authority.Store
	// bulkSlots limits the monitors that copy every tenant's key.
	bulkSlots *semaphore.Weighted
	// codeContents maps the name of a cell to the cellcode.Content of its last analysis.
	codeContents sync.Map
	// connectionChanged is notified when a monitor loses or regains its session.
	connectionChanged authority.Signal
}

// New returns a Fleet for the cells of store.
func New(store *authority.Store) *Fleet {
	f := &Fleet{Tenants: newTenantIndex(store), Quotas: connquota.NewService(store), store: store, bulkSlots: semaphore.NewWeighted(cellConcurrency)}
	f.Cells = &Connector{store: store, tenants: f.Tenants}
	f.Installer = &Installer{store: store, cells: f.Cells, quotas: f.Quotas}
	f.Reconciler = &Reconciler{store: store, tenants: f.Tenants, cells: f.Cells, installer: f.Installer}
	f.Registrar = &Registrar{store: store, tenants: f.Tenants, cells: f.Cells, installer: f.Installer, reconciler: f.Reconciler, lookupSlots: semaphore.NewWeighted(cellConcurrency)}
	f.Recovery = &Recovery{store: store, tenants: f.Tenants, cells: f.Cells, installer: f.Installer, reconciler: f.Reconciler}
	f.Inspector = &Inspector{store: store, tenants: f.Tenants, cells: f.Cells, installer: f.Installer, quotas: f.Quotas, estimates: map[string]cachedEstimates{}}
	f.Admin = &Admin{store: store, tenants: f.Tenants, cells: f.Cells, installer: f.Installer, reconciler: f.Reconciler, registrar: f.Registrar}
	return f
}
