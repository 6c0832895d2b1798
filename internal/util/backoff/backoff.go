// Package backoff computes exponentially growing delays. It keeps no state, because some callers
// read their failure count from the authority.
package backoff

import "time"

// GetDelay returns initial, doubled retryIndex times, but at most maximum.
func GetDelay(initial, maximum time.Duration, retryIndex int) time.Duration {
	if initial > maximum>>retryIndex {
		return maximum
	}
	return initial << retryIndex
}

// GetDelayFromZero is for callers whose first retry is immediate. It returns 0, step, 3*step, 7*step and so on, but at most maximum.
func GetDelayFromZero(step, maximum time.Duration, retryIndex int) time.Duration {
	return GetDelay(step, maximum+step, retryIndex) - step
}
