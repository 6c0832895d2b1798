package domain

import "time"

// The range and the default of the setting max-pause.
const (
	MinMaxPause = 100 * time.Millisecond
	// DefaultMaxPause leaves time to void an attempt without a decision before MaxWriteWait.
	DefaultMaxPause = 3500 * time.Millisecond
	// MaxWriteWait is the longest time for which a cutover may delay a write.
	MaxWriteWait = 5 * time.Second
)

// The defaults of a move's options.
const (
	DefaultMaxTotalPause   = 5 * time.Second
	DefaultMaxBackPressure = 5 * time.Minute
)
