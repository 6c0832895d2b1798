// Package failpoint lets fault tests kill, stop or delay a process at a named step.
//
// Without the build tag "failpoints", Reach is empty and no endpoint exists. With it,
// the telemetry handler also serves, without authentication:
//
//	PUT    /failpoints/NAME  arm NAME for one hit; the body is kill, stop, block or sleep=DURATION
//	                         or, for a NAME that IsEnabled tests, enable
//	DELETE /failpoints/NAME  disarm NAME
//	GET    /failpoints       a JSON array of Status for each name that was reached or armed
//
// The action stop suspends the process. block suspends only the caller of Reach, until NAME is disarmed or armed again.
package failpoint

// Name identifies a step, for example "cutover/after-seal".
type Name string

// Status describes one failpoint.
type Status struct {
	Name Name `json:"name"`
	// Hits counts the calls of Reach.
	Hits int64 `json:"hits"`
	// Action is the armed action, or "" if there is none or it has run.
	Action string `json:"action"`
}
