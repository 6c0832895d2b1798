package preflight

import (
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// DeclarationsHeading precedes the result of FormatDeclarations in a message.
const DeclarationsHeading = "Review these declarations, append them to the tenancy file, and run `cellshift tenancy apply`:"

// newUndeclared returns a blocking problem that declarations lift. It does not end the run, so that one plan has all
// missing declarations. The later checks must therefore work without them.
func newUndeclared(checkName, description, remedy string, declarations ...tenancy.Declaration) *problem {
	found := newBlocker(checkName, description, remedy)
	for _, declaration := range declarations {
		found.Declarations = append(found.Declarations, &cellshiftv1.Declaration{Section: declaration.Section, Entry: declaration.Entry, Comment: declaration.Comment})
	}
	return found
}

// NeedsMoreThanDeclarations reports whether problems has a blocking one that no declaration lifts.
func NeedsMoreThanDeclarations(problems []*cellshiftv1.Problem) bool {
	return slices.ContainsFunc(problems, func(found *problem) bool { return found.Blocking && len(found.Declarations) == 0 })
}

// FormatDeclarations returns the declarations of all problems as text to append to the tenancy file, or "" if there is none.
func FormatDeclarations(problems []*cellshiftv1.Problem) string {
	var declarations []tenancy.Declaration
	for _, found := range problems {
		for _, declaration := range found.GetDeclarations() {
			declarations = append(declarations, tenancy.Declaration{Section: declaration.GetSection(), Entry: declaration.GetEntry(), Comment: declaration.GetComment()})
		}
	}
	return tenancy.FormatDeclarations(declarations)
}

// declarationChecks find only problems that a declaration lifts, and no cutover repeats them.
var declarationChecks = []check{(*run).checkUniqueKeys, (*run).checkLogicalSlots, (*run).checkMigrationHistories, (*run).checkOwners, (*run).checkTypeOrigins, (*run).checkGlobalWrites}
