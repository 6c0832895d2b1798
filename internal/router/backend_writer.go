package router

import (
	"sync"

	"github.com/cellshift/cellshift/internal/router/pool"
)

// maxDirectWriteSize fits the socket's buffers, so writing it cannot deadlock with the server's responses.
const maxDirectWriteSize = 32 << 10

// backendWriter sends a backend's output, in a second goroutine if that is large. The output must not change until finishWrite has returned.
type backendWriter struct {
	goroutine sync.WaitGroup
	isRunning bool
}

func (w *backendWriter) startWrite(backend *pool.Backend) error {
	if len(backend.Output) > maxDirectWriteSize {
		// A failed write also fails the read.
		w.goroutine.Go(func() { _ = backend.Flush() })
		w.isRunning = true
		return nil
	}
	if err := backend.FlushRequest(); err != nil {
		return &backendError{cause: err}
	}
	return nil
}

func (w *backendWriter) finishWrite() {
	if w.isRunning {
		w.goroutine.Wait()
		w.isRunning = false
	}
}
