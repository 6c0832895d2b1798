package refcheck

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	maxSampleCount = 3
	maxSampleBytes = 200
	// maxListedViolations bounds the text of Summarize.
	maxListedViolations = 10
)

// Violation describes the rows that break the invariant in one way, through one reference.
type Violation struct {
	Description string
	// Remedy has the lines of the tenancy file that would resolve the violation.
	Remedy string
	// Reference is nil for a contradiction of the rules.
	Reference *tenancy.Reference
	// unassignedSamples is set if the rows can be shared rows, or their children, that are newer than the tenant's assignments.
	unassignedSamples []string
}

// MayPrecedeAssignment reports whether assigning the tenant's shared rows again can resolve the violation.
func (violation Violation) MayPrecedeAssignment() bool { return len(violation.unassignedSamples) > 0 }

// IsConfirmedBy reports whether the violation is independent of assignments, or has a row of an earlier one that an assignment has followed.
func (violation Violation) IsConfirmedBy(earlier []Violation) bool {
	return !violation.MayPrecedeAssignment() || slices.ContainsFunc(earlier, func(other Violation) bool {
		return slices.ContainsFunc(other.unassignedSamples, func(sample string) bool { return slices.Contains(violation.unassignedSamples, sample) })
	})
}

// Summarize returns violations as the text of one message.
func Summarize(violations []Violation) string {
	var lines []string
	for _, violation := range violations[:min(len(violations), maxListedViolations)] {
		lines = append(lines, violation.Description+"\n  remedy: "+violation.Remedy)
	}
	if omittedCount := len(violations) - len(lines); omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("and %d more", omittedCount))
	}
	return strings.Join(lines, "\n")
}

func describeContradictions(contradictions []tenancy.Contradiction) []Violation {
	violations := make([]Violation, len(contradictions))
	for index, contradiction := range contradictions {
		violations[index] = Violation{Description: contradiction.Description, Remedy: contradiction.Remedy}
	}
	return violations
}

// cause is a way to break the invariant.
type cause int

const (
	// The referenced row has no tenant, and the target lacks it or has other content.
	causeMissing cause = iota
	causeDifferent
	// The referenced row belongs to another tenant.
	causeOtherTenant
	// The source has no row with the referenced key, and the target has one.
	causeCaptured
	// A row that stays references a row of the tenant.
	causeUnownedReferrer
	causeOtherTenantReferrer
	// A row on the target references a key that it lacked, and that the tenant brings.
	causeResidentReferrer
	// The referenced row is local or built-in, and beyond maxUnfencedKeys.
	causeTooManyKeys
)

// finding accumulates one Violation.
type finding struct {
	reference        *tenancy.Reference
	cause            cause
	count            int64
	samples          []string
	differentColumns []tenancy.Column
}

// Findings accumulates the violations of several checks. It is safe for concurrent use.
type Findings struct {
	mutex sync.Mutex
	all   []*finding
}

func (findings *Findings) add(added finding) {
	findings.mutex.Lock()
	defer findings.mutex.Unlock()
	index := slices.IndexFunc(findings.all, func(other *finding) bool { return other.reference == added.reference && other.cause == added.cause })
	if index < 0 {
		index, findings.all = len(findings.all), append(findings.all, &finding{reference: added.reference, cause: added.cause})
	}
	current := findings.all[index]
	current.count += added.count
	for _, sample := range added.samples {
		if len(current.samples) < maxSampleCount && !slices.Contains(current.samples, sample) {
			current.samples = append(current.samples, sample)
		}
	}
	current.differentColumns = sliceutil.AppendDistinct(current.differentColumns, added.differentColumns...)
}

// IsEmpty reports whether no check has found a violation.
func (findings *Findings) IsEmpty() bool {
	findings.mutex.Lock()
	defer findings.mutex.Unlock()
	return len(findings.all) == 0
}

// Merge adds the findings of other, to which no check may still add. It reports whether there are any.
func (findings *Findings) Merge(other *Findings) (hasFindings bool) {
	for _, added := range other.all {
		findings.add(*added)
	}
	return len(other.all) > 0
}

func (findings *Findings) addKey(reference *tenancy.Reference, cause cause, key externalKey, differentColumns []tenancy.Column) {
	sample := formatSample(reference.ParentColumns, strings.Join(key.sourceValues, ", "), key.owner)
	findings.add(finding{reference: reference, cause: cause, count: 1, samples: []string{sample}, differentColumns: differentColumns})
}

// addReferrers records the result of a referrerQuery.
func (findings *Findings) addReferrers(reference *tenancy.Reference, event Event, rows []resultRow) {
	for _, row := range rows {
		added := finding{reference: reference, cause: causeOtherTenantReferrer}
		if event == EventActivation {
			added.cause = causeResidentReferrer
		} else if row[0] == nil {
			added.cause = causeUnownedReferrer
		}
		added.count, _ = strconv.ParseInt(string(row[1]), 10, 64) // It is the server's count(*).
		for _, values := range row[2:] {
			added.samples = append(added.samples, formatSample(reference.ListSampleColumns(), string(values), string(row[0])))
		}
		findings.add(added)
	}
}

func formatSample(columns []tenancy.Column, values, owner string) string {
	sample := fmt.Sprintf("(%s)=(%s)", joinNames(columns), values[:min(len(values), maxSampleBytes)])
	if owner != "" {
		sample += " of tenant " + owner
	}
	return strings.ToValidUTF8(sample, "?")
}

func joinNames(columns []tenancy.Column) string {
	return transfer.JoinColumns(columns, func(column tenancy.Column) string { return column.Name })
}

// ListViolations takes an empty target for the findings of Referrers on the one cell source.
func (findings *Findings) ListViolations(source, target domain.CellName) (violations []Violation) {
	findings.mutex.Lock()
	defer findings.mutex.Unlock()
	for _, current := range findings.all {
		problem, remedy := current.describe(source, target)
		description := fmt.Sprintf("%s: %s, such as %s", current.reference, problem, strings.Join(current.samples, ", "))
		violations = append(violations, Violation{Reference: current.reference, Description: description, Remedy: remedy + "; or " + current.describeException(), unassignedSamples: current.listUnassignedSamples()})
	}
	slices.SortFunc(violations, func(left, right Violation) int { return cmp.Compare(left.Description, right.Description) })
	return violations
}

func (current *finding) listUnassignedSamples() []string {
	unowned := current.reference.Parent
	if current.cause == causeUnownedReferrer {
		unowned = current.reference.Child
	} else if current.cause != causeMissing && current.cause != causeDifferent {
		return nil
	}
	if !unowned.IsAssigned && !unowned.HasAssignedAncestor() {
		return nil
	}
	return sliceutil.Map(current.samples, func(sample string) string { return current.reference.String() + sample })
}

func (current *finding) describe(source, target domain.CellName) (problem, remedy string) {
	reference, rows := current.reference, fmt.Sprintf("%d rows", current.count)
	if current.count == 1 {
		rows = "1 row"
	}
	if parent := reference.Parent; (current.cause == causeMissing || current.cause == causeDifferent) && parent.HasAssignedAncestor() {
		return fmt.Sprintf("the tenant references %s whose shared parent does not travel with it", rows),
			fmt.Sprintf("make a row of the tenant reference that parent, or give %s and its ancestors one `parent` rule each, without `any_of`", parent.Name)
	}
	switch current.cause {
	case causeMissing:
		remedy = fmt.Sprintf("insert the rows into %s on cell %s", reference.Parent.Name, target)
		if reference.Parent.Kind != tenancy.KindOwned {
			remedy += ", or mark the table `shared` so that moves copy them"
		}
		return fmt.Sprintf("the tenant references %s missing on cell %s", rows, target), remedy
	case causeDifferent:
		return fmt.Sprintf("the tenant references %s with another %s on cell %s", rows, joinNames(current.differentColumns), target),
			fmt.Sprintf("make the rows of %s equal on both cells", reference.Parent.Name)
	case causeOtherTenant:
		return fmt.Sprintf("the tenant references %s of other tenants, which the move leaves on cell %s", rows, source), "clear the references, or correct the rules of the two tables"
	case causeCaptured:
		return fmt.Sprintf("the tenant references %s missing on cell %s, whose keys name unrelated rows on cell %s", rows, source, target), "clear the references"
	case causeTooManyKeys:
		remedy = "clear the references"
		if reference.Parent.Kind == tenancy.KindLocal {
			remedy = fmt.Sprintf("mark %s `reference`, so that its changes are recorded", reference.Parent.Name)
		}
		return fmt.Sprintf("the tenant references %s more than the %d local or built-in rows that a cutover can compare", rows, maxUnfencedKeys), remedy
	case causeResidentReferrer:
		return fmt.Sprintf("the tenant's keys are named by %s that cell %s already had", rows, cmp.Or(target, source)), "clear the references, which dangled before the move"
	case causeUnownedReferrer:
		remedy = "delete the rows or clear their references"
		if rule := reference.FormatFallbackRule(); rule != "" {
			precondition := ""
			if target == "" { // The tenant has left.
				precondition = "run `cellshift move revert`, and then "
			}
			remedy = "to move the rows with the tenant, " + precondition + "write under tables: `" + rule + "`; or " + remedy
		}
		return fmt.Sprintf("the tenant's rows are referenced by %s with no tenant, which a purge leaves on cell %s", rows, source), remedy
	default:
		return fmt.Sprintf("the tenant's rows are referenced by %s of other tenants, which a purge leaves on cell %s", rows, source), "clear the references, or correct the rules of the two tables"
	}
}

func (current *finding) describeException() string {
	reference := current.reference
	if current.cause == causeDifferent {
		equalColumns := slices.DeleteFunc(slices.Clone(reference.ComparedColumns), func(column tenancy.Column) bool { return slices.Contains(current.differentColumns, column) })
		return "if the rows mean the same although these columns differ, add under references: `" + reference.FormatCompareEntry(equalColumns) + "`"
	}
	consequence := "dangle or name another row"
	if reference.ForeignKey != nil {
		consequence = "violate its foreign key"
	}
	return fmt.Sprintf("if the reference may %s, add under references: `%s`", consequence, reference.FormatEntry("dangling: true"))
}
