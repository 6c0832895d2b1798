package testcluster

import "flag"

// ChecksTimeLimits enables the assertions that a busy machine would fail. `make test-time-limits` runs them with nothing beside them.
var ChecksTimeLimits = flag.Bool("time-limits", false, "assert the promised time limits, which needs an idle machine")
