package pool

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// Workload describes what a tenant will ask of a pool after its cutover.
type Workload struct {
	BackendCount int
	// Statements are grouped by the settings under which they were prepared.
	Statements map[*Settings][]*Statement
	// Version changes whenever Statements does.
	Version uint64
}

// Warm starts to open the workload's backends, and prepares its statements on the
// idle ones, one backend at a time. warmed records the work done by earlier calls.
func (p *Pool) Warm(workload Workload, warmed map[*Backend]uint64) {
	p.mutex.Lock()
	p.minimumSize = max(p.minimumSize, min(workload.BackendCount, p.limits.TenantSize))
	p.startDials()
	p.mutex.Unlock()
	for {
		backend := p.takeCold(workload.Version, warmed)
		if backend == nil {
			return
		}
		warmed[backend] = workload.Version
		if backend.runWorkload(workload) != nil {
			backend.Discard()
		} else {
			backend.Release()
		}
	}
}

func (p *Pool) takeCold(version uint64, warmed map[*Backend]uint64) *Backend {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.idle, func(backend *Backend) bool { return warmed[backend] != version })
	if index < 0 {
		return nil
	}
	return p.assignIdle(index, "")
}

func (b *Backend) runWorkload(workload Workload) error {
	// This loads the fence's language handler and its catalog entries.
	if _, err := b.Query("SELECT cellshift.is_owned(NULL)"); err != nil && !IsStatementError(err) {
		return err
	}
	for settings, statements := range workload.Statements {
		if err := b.ApplySettings(settings); err != nil {
			return err
		}
		for _, statement := range statements {
			if err := b.prepareNow(statement); err != nil && !IsStatementError(err) {
				return err
			}
		}
	}
	return nil
}

// IsStatementError reports whether err came from a server that keeps the connection open.
func IsStatementError(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && !wire.IsFatal(serverError)
}
