package preflight

import "strings"

// The usual remedies of a requirement.
const (
	runOnly       = "run @sql@"
	runAndRestart = "run @sql@ and restart the server"
)

// requirement is a setting or a privilege of a cell.
type requirement struct {
	isMet     bool
	checkName string
	// description follows the subject, and remedy can name the statements as @sql@.
	description, remedy string
	statements          []string
}

// listUnmet returns a problem of newProblem for each of requirements that is not met.
func listUnmet(subject string, newProblem func(checkName, description, remedy string) *problem, requirements []requirement) (problems []*problem) {
	for _, unmet := range requirements {
		if !unmet.isMet {
			found := newProblem(unmet.checkName, subject+" "+unmet.description, strings.Replace(unmet.remedy, "@sql@", strings.Join(unmet.statements, "; "), 1))
			found.Statements = unmet.statements
			problems = append(problems, found)
		}
	}
	return problems
}
