package pg

import "time"

// A process probes a cell with logins to learn whether it can take over the work of one that cannot reach the cell.
const (
	LoginProbeInterval = 500 * time.Millisecond
	LoginProbeTimeout  = 1500 * time.Millisecond
	// stableLoginPeriod exceeds the time in which the other process reconnects to a cell that has returned after an outage.
	stableLoginPeriod = LoginProbeTimeout + LoginProbeInterval
)

// LoginSeries is the current unbroken series of successful probes of a cell. The zero value is empty.
type LoginSeries struct{ firstAt, lastAt time.Time }

// RecordLogin extends the series, or ends it if err is not nil.
func (series *LoginSeries) RecordLogin(err error, now time.Time) {
	switch {
	case err != nil:
		*series = LoginSeries{}
	case series.firstAt.IsZero():
		*series = LoginSeries{firstAt: now, lastAt: now}
	default:
		series.lastAt = now
	}
}

// IsStable reports whether the series is so long that another process's failure to connect is not an outage of the cell.
func (series *LoginSeries) IsStable() bool {
	return series.lastAt.Sub(series.firstAt) >= stableLoginPeriod
}
