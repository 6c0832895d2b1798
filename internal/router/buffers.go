package router

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// maxUnreservedSize is the size of a request or message above which it counts towards Config.MaxBufferedSize.
	maxUnreservedSize = 64 << 10
	// copyCount is how often the router can hold a message: as input, in the request, as SQL text and as output.
	copyCount = 4
	// minUploadRate, in bytes per second, keeps a stalled client from holding its reservation for ever.
	minUploadRate = 1 << 20

	// An idle session keeps an unnamed statement above maxIdleStatementSize for idleStatementTimeout after it has run.
	maxIdleStatementSize = 4 << 10
	idleStatementTimeout = 10 * time.Second

	// memoryReturnInterval is how soon a router that has become idle returns its unused memory to the system.
	memoryReturnInterval = 10 * time.Second
)

// buffers are what a session needs only while it serves a request. Idle sessions hold none.
type buffers struct {
	request        request
	output         []byte
	pending        []expectation
	undoLog        []statementChange
	script         script
	scanned        []sqlscan.Statement
	guardArguments []byte
}

var bufferPool = sync.Pool{New: func() any { return new(buffers) }}

func (e *exchange) takeBuffers() {
	if e.buffers == nil {
		e.buffers = bufferPool.Get().(*buffers)
		e.client.Output = e.output
	}
}

// releaseBuffers requires that the output has been sent.
func (e *exchange) releaseBuffers() {
	b := e.buffers
	b.output, b.request.frames = wire.ResetBuffer(e.client.Output), wire.ResetBuffer(b.request.frames)
	b.pending, b.undoLog, b.scanned = resetSlice(b.pending), resetSlice(b.undoLog), resetSlice(b.scanned)
	b.script = script{edits: resetSlice(b.script.edits), results: resetSlice(b.script.results)}
	bufferPool.Put(b)
	e.buffers, e.client.Output, e.requestAttempt.failure = nil, nil, nil
	e.client.ReleaseInput()
	e.memory.releaseMemory()
	e.memory.accountStatements(e.statements.namedSize)
}

// resetSlice empties a slice, and drops its references to other memory.
func resetSlice[T any](slice []T) []T {
	const maxRetainedLength = 32
	if cap(slice) > maxRetainedLength {
		return nil
	}
	clear(slice[:cap(slice)])
	return slice[:0]
}

// returnUnusedMemory collects the garbage of a burst, which the runtime keeps for minutes if little is allocated afterwards.
func returnUnusedMemory(ctx context.Context) {
	const minHeapSize = 32 << 20
	samples := []metrics.Sample{{Name: "/gc/cycles/automatic:gc-cycles"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	var previousCycleCount, sizeAfterReturn uint64
	readSize := func() uint64 {
		metrics.Read(samples)
		return samples[1].Value.Uint64() - samples[2].Value.Uint64()
	}
	for pg.Sleep(ctx, memoryReturnInterval) == nil {
		size := readSize()
		sizeAfterReturn = min(sizeAfterReturn, size)
		if samples[0].Value.Uint64() == previousCycleCount && size > sizeAfterReturn+minHeapSize {
			// A sync.Pool keeps its content for one collection.
			debug.FreeOSMemory()
			debug.FreeOSMemory()
			sizeAfterReturn = readSize()
		}
		previousCycleCount = samples[0].Value.Uint64()
	}
}
