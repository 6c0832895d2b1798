package postgres

import (
	"context"
	"fmt"
)

// SetNextTransactionID makes a stopped server continue at nextID, a multiple of 32,768. Only frozen rows stay readable.
func (s *Server) SetNextTransactionID(ctx context.Context, nextID uint64) error {
	shortID := fmt.Sprint(nextID % (1 << 32))
	return s.runProgram(ctx, "pg_resetwal", "-e", fmt.Sprint(nextID>>32), "-x", shortID, "-u", shortID, "{directory}/data")
}
