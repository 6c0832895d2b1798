package fence

import "github.com/cellshift/cellshift/internal/domain"

// FormatAttemptLockSQL returns a statement for the target that fails unless attempt is the last one that has begun under lease.
// No later attempt begins before its transaction ends.
func FormatAttemptLockSQL(lease Lease, attempt domain.Attempt) string {
	return lease.formatCall("lock_attempt", formatInteger(attempt))
}
