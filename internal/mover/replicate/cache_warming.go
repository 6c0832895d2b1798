package replicate

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const (
	// cacheWarmingDuration is derived in journal/after-the-flip.md.
	cacheWarmingDuration = 30 * time.Second
	// warmCacheLifetime is how long a warming counts, if the cutover is delayed.
	warmCacheLifetime = 10 * time.Minute
)

// warmTargetCache lets routers repeat the tenant's reads on the target, unless the copy and its verification have left
// all of the tenant in the target's cache. A revert does not wait, since it is urgent and its target has served the tenant.
func (maintainer *targetMaintainer) warmTargetCache(ctx context.Context) (*waitReason, error) {
	if maintainer.GetSpecification().GetIsRevert() {
		return nil, nil
	}
	if time.Since(maintainer.cacheWarmingEnd) > warmCacheLifetime {
		var cacheBytes int64
		if err := maintainer.target.Control.QueryRow(ctx, "SELECT pg_size_bytes(current_setting('effective_cache_size'))").Scan(&cacheBytes); err != nil {
			return nil, fmt.Errorf("read effective_cache_size of %s: %w", maintainer.target.Name, err)
		}
		if progress := maintainer.GetProgress(); max(progress.GetBytesCopied(), progress.GetBytesEstimated()) <= cacheBytes {
			return nil, nil
		}
		_, err := maintainer.Authority.WarmTargetCache(ctx, &cellshiftv1.WarmTargetCacheRequest{
			Lease: maintainer.JobLease, Warming: &cellshiftv1.CacheWarming{Id: rand.Text(), DurationMs: cacheWarmingDuration.Milliseconds()},
		})
		if err != nil {
			return nil, fmt.Errorf("warm the cache of %s: %w", maintainer.target.Name, err)
		}
		maintainer.cacheWarmingEnd = time.Now().Add(cacheWarmingDuration)
	}
	if time.Now().Before(maintainer.cacheWarmingEnd) {
		return newWaitReason("the routers to warm the cache of %s with the tenant's reads, which takes %s", maintainer.target.Name, cacheWarmingDuration), nil
	}
	return nil, nil
}
