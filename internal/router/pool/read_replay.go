package pool

import (
	"encoding/binary"

	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// beginReplaySQL makes the server refuse any write, and bounds a read's effect on the cell's other tenants.
	beginReplaySQL = "BEGIN READ ONLY; SET LOCAL statement_timeout = 500; SET LOCAL lock_timeout = 10; SET LOCAL max_parallel_workers_per_gather = 0"
	// maxReplayedRowCount bounds the rows that the router receives and discards.
	maxReplayedRowCount = 100
	maxVolatilityCount  = 4096
)

// Read is a client's query, which another cell runs only to fill its cache.
type Read struct {
	Settings       *Settings
	SQL            string
	ParameterTypes []uint32
	// Arguments is the remainder of a Bind message.
	Arguments []byte
	// Functions has the names of those that SQL calls.
	Functions []string
}

// Volatility records, by name, whether a cell has such a function that is VOLATILE.
type Volatility map[string]bool

// ReplayReads runs reads on an idle backend while shouldContinue is true, and discards their results and errors.
// It skips a read that names a volatile function, whose effects a rollback might not undo.
func (p *Pool) ReplayReads(reads []Read, volatility Volatility, shouldContinue func() bool) {
	backend := p.takeCold(func(*Backend) bool { return true })
	if backend == nil {
		return
	}
	var settings *Settings
	for _, read := range reads {
		if !shouldContinue() {
			break
		}
		if read.Settings != settings {
			backend.needsHandOver, settings = true, read.Settings
			if backend.RunHandOver(settings) != nil {
				return
			}
		}
		if backend.replayRead(read, volatility) != nil {
			backend.Discard()
			return
		}
	}
	// The hand-over releases any advisory lock that a view has taken.
	backend.needsHandOver = true
	if settings == nil || backend.RunHandOver(settings) == nil {
		backend.Relinquish()
	}
}

// replayRead returns an error only if the backend is unusable.
func (b *Backend) replayRead(read Read, volatility Volatility) error {
	for _, name := range read.Functions {
		if isVolatile, err := b.isVolatile(name, volatility); err != nil || isVolatile {
			return err
		}
	}
	if _, err := b.Query(beginReplaySQL); err != nil {
		return err
	}
	b.Output = wire.AppendBind(wire.AppendParse(b.Output, "", read.SQL, read.ParameterTypes), "", "", read.Arguments)
	b.Output = wire.AppendExecute(b.Output, "")
	binary.BigEndian.PutUint32(b.Output[len(b.Output)-4:], maxReplayedRowCount)
	if err := b.syncPipeline(); err != nil && !IsStatementError(err) {
		return err
	}
	_, err := b.Query("ROLLBACK")
	return err
}

func (b *Backend) isVolatile(name string, volatility Volatility) (bool, error) {
	if isVolatile, isKnown := volatility[name]; isKnown || len(volatility) >= maxVolatilityCount {
		return isVolatile || !isKnown, nil
	}
	rows, err := b.Query(`SELECT 1 FROM pg_catalog.pg_proc WHERE provolatile OPERATOR(pg_catalog.=) 'v'
		AND proname OPERATOR(pg_catalog.=) (` + EncodeText(name) + `)::pg_catalog.name LIMIT 1`)
	if err != nil {
		return false, err
	}
	volatility[name] = len(rows) > 0
	return volatility[name], nil
}
