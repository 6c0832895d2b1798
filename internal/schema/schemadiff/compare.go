package schemadiff

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/mod/semver"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const maxDescriptionLength = 300

// Difference is an object that the target lacks, or a property of an object that differs between the cells.
type Difference struct {
	// Name is what allowed_differences matches, such as "table public.notes: policy owner_only".
	Name string
	// Description is a sentence that starts with Name. It has no value of a custom setting and no function body.
	Description string
	// IsBlocking is false for a missing role, whose privileges are separate differences.
	IsBlocking bool
	// IsIndex is true for an index that enforces nothing, and that the target lacks.
	IsIndex bool
}

// getSequence returns false unless the difference is about a sequence.
func (difference Difference) getSequence() (tenancy.TableName, bool) {
	object, _, _ := strings.Cut(difference.Name, ": ")
	text, isSequence := strings.CutPrefix(object, "sequence ")
	name, err := tenancy.ParseTableName(text)
	return name, isSequence && err == nil
}

// GetRemedy returns the advice for subject, which is one of differences.
func GetRemedy(source, target domain.CellName, subject Difference, differences []Difference) string {
	// No exception helps an application that calls nextval on the target.
	isMissingSequence := func(difference Difference) bool {
		_, isSequence := difference.getSequence()
		return isSequence && !strings.Contains(difference.Name, ": ")
	}
	if isMissingSequence(subject) {
		return fmt.Sprintf("create each sequence on cell %s, with the owner and the privileges that it has on cell %s; "+
			"for one that belongs to a tenant, write `tenant` under `sequences` in the tenancy file, and run `cellshift tenancy apply`", target, source)
	}
	const maxListedNames = 20
	var names []string
	for _, difference := range differences {
		if !isMissingSequence(difference) && len(names) < maxListedNames {
			names = append(names, fmt.Sprintf("%q", difference.Name))
		}
	}
	return fmt.Sprintf("make cells %s and %s equal; for an intended difference, add its name to the tenancy file (* matches any text), "+
		"as in allowed_differences: [%s], and run `cellshift tenancy apply`", source, target, strings.Join(names, ", "))
}

// mismatch has the properties of one object that have no equal of the same name on the other cell.
type mismatch struct {
	object         string
	source, target properties
}

type comparison struct {
	source, target Cell
	differences    []Difference
}

func findDifferences(ctx context.Context, source, target Cell) ([]Difference, error) {
	var sourceSnapshot, targetSnapshot *snapshot
	var group errgroup.Group
	group.Go(func() (err error) {
		sourceSnapshot, err = readSnapshot(ctx, source)
		return err
	})
	group.Go(func() (err error) {
		targetSnapshot, err = readSnapshot(ctx, target)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	current := &comparison{source: source, target: target}
	mismatches := current.listMismatches(sourceSnapshot, targetSnapshot)
	var parsed []definition
	for _, found := range mismatches {
		if len(found.source) > 0 && len(found.target) > 0 {
			parsed = slices.AppendSeq(slices.AppendSeq(parsed, maps.Values(found.source)), maps.Values(found.target))
		}
	}
	texts, err := canonicalize(ctx, target, slices.DeleteFunc(parsed, func(other definition) bool { return other.SQL == "" }))
	if err != nil {
		return nil, err
	}
	for _, found := range mismatches {
		found.removeEqual(texts)
		current.addProperties(found)
	}
	slices.SortFunc(current.differences, func(left, right Difference) int { return cmp.Compare(left.Name, right.Name) })
	return current.differences, nil
}

// listMismatches also adds the missing objects. One that only the target has changes no statement of the tenant.
func (c *comparison) listMismatches(source, target *snapshot) (mismatches []mismatch) {
	isAdmin := func(_ string, current definition) bool {
		return current.Grantee != "" && (current.Grantee == source.adminRole || current.Grantee == target.adminRole)
	}
	for object, sourceProperties := range source.objects {
		found := mismatch{object: object, source: sourceProperties, target: target.objects[object]}
		maps.DeleteFunc(found.source, isAdmin)
		maps.DeleteFunc(found.target, isAdmin)
		if name, isExtension := strings.CutPrefix(object, "extension "); len(found.source) == 0 || isExtension && slices.Contains(operationalExtensions, name) {
			continue
		}
		if found.target == nil {
			c.addMissingObject(found.source[""])
			continue
		}
		if strings.HasPrefix(object, "extension ") && isLaterVersion(found.target["version"].Value, found.source["version"].Value) {
			found.source["version"] = found.target["version"] // A newer server brings newer extensions.
		}
		delete(found.source, "")
		delete(found.target, "")
		found.removeEqual(nil)
		mismatches = append(mismatches, found)
	}
	return mismatches
}

// isLaterVersion is false unless both versions have the form MAJOR[.MINOR[.PATCH]].
func isLaterVersion(version, other string) bool {
	return semver.IsValid("v"+other) && semver.Compare("v"+version, "v"+other) > 0
}

func (c *comparison) addMissingObject(missing definition) {
	kind, _, _ := strings.Cut(missing.Object, " ")
	// The layout of partitions may differ, and a column's default or identity stands for its sequence.
	if kind == "partition" || missing.Value == "owned" {
		return
	}
	c.differences = append(c.differences, Difference{
		Name: missing.Object, Description: fmt.Sprintf("%s is missing on cell %s", missing.Object, c.target.Name), IsBlocking: kind != "role",
	})
}

// removeEqual ignores the names of constraints and indexes, which the server can have generated.
func (found mismatch) removeEqual(texts canonicalTexts) {
	for _, name := range slices.Sorted(maps.Keys(found.source)) {
		candidates := []string{name}
		for _, prefix := range []string{constraintPrefix, indexPrefix} {
			if strings.HasPrefix(name, prefix) {
				candidates = append(candidates, slices.DeleteFunc(slices.Sorted(maps.Keys(found.target)), func(other string) bool { return !strings.HasPrefix(other, prefix) })...)
			}
		}
		for _, candidate := range candidates {
			if other, isPresent := found.target[candidate]; isPresent && texts.areEqual(found.source[name], other) {
				delete(found.source, name)
				if !strings.HasPrefix(name, indexPrefix) { // One index serves for several equal ones.
					delete(found.target, candidate)
				}
				break
			}
		}
	}
}

func (c *comparison) addProperties(found mismatch) {
	all := maps.Clone(found.target)
	maps.Copy(all, found.source)
	for property := range all {
		name := found.object + ": " + property
		if strings.HasPrefix(property, indexPrefix) {
			if _, isMissing := found.source[property]; isMissing {
				c.differences = append(c.differences, Difference{Name: name, IsBlocking: true, IsIndex: true,
					Description: fmt.Sprintf("%s of cell %s is absent, invalid or different on cell %s", name, c.source.Name, c.target.Name)})
			}
			continue
		}
		sourceText, targetText := found.source.describeProperty(property), found.target.describeProperty(property)
		description := fmt.Sprintf("%s is %s on cell %s and %s on cell %s", name, sourceText, c.source.Name, targetText, c.target.Name)
		if sourceText == targetText {
			description = fmt.Sprintf("%s differs between cells %s and %s", name, c.source.Name, c.target.Name)
		}
		c.differences = append(c.differences, Difference{Name: name, Description: description, IsBlocking: true})
	}
}

func (all properties) describeProperty(name string) string {
	current, isPresent := all[name]
	switch {
	case !isPresent:
		return "absent"
	case name == "body", strings.HasPrefix(name, settingPrefix) && strings.Contains(name, "."):
		return "present" // It can hold a secret.
	}
	text := []rune(strings.Join(strings.Fields(current.Value+" "+current.SQL), " "))
	if len(text) > maxDescriptionLength {
		text = append(text[:maxDescriptionLength], []rune("...")...)
	}
	return "`" + string(text) + "`"
}
