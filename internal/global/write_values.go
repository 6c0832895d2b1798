package global

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// deterministicNamesSQL selects, in lower case, the words that only the deterministic triggers of the application contain, also in the functions that they call.
// A trigger is deterministic if its source shows no use of the clock, the session, a sequence or a default.
const deterministicNamesSQL = `
	WITH application AS MATERIALIZED (
		SELECT lanname IN ('sql', 'plpgsql') AS has_source,
			lower(concat_ws(' ', arguments, (SELECT string_agg(source, ' ') FROM cellshift.list_called_sources(tgfoid) AS source)) COLLATE "default") AS code
		FROM (SELECT tgfoid, string_agg(replace(encode(tgargs, 'escape'), E'\\000', ' '), ' ') AS arguments FROM pg_trigger WHERE NOT tgisinternal GROUP BY 1) AS triggers
		JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang WHERE pronamespace <> 'cellshift'::regnamespace),
	classified AS MATERIALIZED (
		SELECT code, has_source AND code !~ E'\\m(current_\\w+|session_user|localtime\\w*|now|today|default|returning|execute)\\M|=\\s*user\\M' AND NOT EXISTS (
			SELECT FROM regexp_matches(code, E'(\\w+)"?\\s*[(]', 'g') AS parts JOIN pg_proc ON proname = parts[1]::name WHERE provolatile <> 'i') AS is_deterministic
		FROM application)
	SELECT ARRAY(SELECT word FROM classified, regexp_split_to_table(code, E'\\W+') AS word GROUP BY word HAVING bool_and(is_deterministic))`

// readDeterministicNames returns a set with the lower-case names of the columns to which equal rows make the triggers assign equal values on every cell.
func readDeterministicNames(ctx context.Context, cell pg.Querier) (map[string]bool, error) {
	var names []string
	err := cell.QueryRow(ctx, deterministicNamesSQL).Scan(&names)
	isDeterministic := map[string]bool{}
	for _, name := range names {
		isDeterministic[name] = true
	}
	return isDeterministic, err
}

// assignmentTarget is one column of one version of a row.
type assignmentTarget struct {
	tenant        domain.TenantKey
	table, column string
	oldRowDigest  [sha256.Size]byte
}

// addAssignments follows addEffects.
func (write *triggerWrite) addAssignments(oldRowDigest [sha256.Size]byte, columnNames, newFields []string, isDeterministic map[string]bool) {
	write.assignments = map[assignmentTarget][sha256.Size]byte{}
	for _, effect := range write.effects {
		if effect.column != "" && effect.difference == "" && isDeterministic[strings.ToLower(effect.column)] {
			value := newFields[slices.Index(columnNames, effect.column)]
			write.assignments[assignmentTarget{effect.tenant, effect.table, effect.column, oldRowDigest}] = sha256.Sum256([]byte(value))
		}
	}
}

// assignedValues has the digests of the values that one cell has assigned. An exempt copy skips its writes, so it can have several for a target.
type assignedValues map[assignmentTarget][][sha256.Size]byte

func (values assignedValues) addAssignments(write triggerWrite) {
	for target, digest := range write.assignments {
		values[target] = append(values[target], digest)
	}
}

// contradictsOwner reports whether the owner has assigned to a target of write, but none of these values.
func (values assignedValues) contradictsOwner(write triggerWrite, ownerValues assignedValues) bool {
	for target := range write.assignments {
		isAssigned := func(digest [sha256.Size]byte) bool { return slices.Contains(values[target], digest) }
		if len(ownerValues[target]) > 0 && !slices.ContainsFunc(ownerValues[target], isAssigned) {
			return true
		}
	}
	return false
}
