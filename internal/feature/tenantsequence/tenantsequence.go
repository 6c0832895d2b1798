// Package tenantsequence moves the sequences that the tenancy file declares as one tenant's own.
//
// A sequence has no change log, and nextval passes no fence. So a move defines the sequence on the target
// before its cutover, and after the seal exhausts the source's and saves its position for the target's activation.
package tenantsequence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// definitionsSQL returns a definition for each standalone sequence with a schema in $1 and a name in $2.
// Superusers and Cellshift's roles differ between cells, and need no copied privilege.
const definitionsSQL = `
SELECT format('%I.%I', nspname, relname), nspname,
       format('AS %s INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s %s', seqtypid::regtype, seqincrement, seqmin, seqmax, seqstart, seqcache,
           CASE WHEN seqcycle THEN 'CYCLE' ELSE 'NO CYCLE' END),
       owner.rolname, owner.rolsuper, seqcycle,
       ARRAY(SELECT DISTINCT privilege_type || ' ' || coalesce(quote_ident(role.rolname), 'PUBLIC') COLLATE "C"
             FROM aclexplode(relacl) LEFT JOIN pg_roles role ON role.oid = grantee
             WHERE grantee <> relowner AND (role.rolsuper OR role.rolname = current_user OR starts_with(role.rolname, 'cellshift_cell_')) IS NOT TRUE ORDER BY 1)
FROM unnest($1::text[], $2::text[]) AS listed(schema_name, sequence_name)
JOIN pg_namespace ON nspname = schema_name::name
JOIN pg_class ON relnamespace = pg_namespace.oid AND relname = sequence_name::name
JOIN pg_sequence ON seqrelid = pg_class.oid
JOIN pg_roles owner ON owner.oid = relowner
WHERE ` + tenancy.IsStandaloneSequenceSQL

// moverSQL lets the rest of a transaction create a tenant's sequence on a copy, if the session has the cell's role or is a superuser's.
const moverSQL = "SET LOCAL cellshift.mover = on; "

// definition is everything about a sequence but its position.
type definition struct {
	// Name is qualified and quoted.
	Name, Schema, Options, Owner string
	IsOwnerSuperuser, Cycles     bool
	// Grants has a privilege and its quoted grantee, separated by a space.
	Grants []string
}

func readDefinitions(ctx context.Context, querier pg.Querier, names []tenancy.TableName) ([]definition, error) {
	rows, _ := querier.Query(ctx, definitionsSQL, // CollectRows returns the error.
		sliceutil.Map(names, func(name tenancy.TableName) string { return name.Schema }), sliceutil.Map(names, func(name tenancy.TableName) string { return name.Name }))
	definitions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[definition])
	if err != nil {
		return nil, fmt.Errorf("read the definitions of the tenant's sequences: %w", err)
	}
	return definitions, nil
}

// formatStatements returns the statements that turn actual, which is the zero value if the sequence is missing, into expected.
func (expected definition) formatStatements(actual definition) (statements []string) {
	if actual.Name == "" {
		statements = append(statements, "CREATE SEQUENCE "+expected.Name+" "+expected.Options)
	} else if actual.Options != expected.Options {
		statements = append(statements, "ALTER SEQUENCE "+expected.Name+" "+expected.Options+" RESTART",
			fmt.Sprintf("SELECT pg_catalog.setval(%[1]s, cellshift.get_sequence_limit(%[1]s))", pg.QuoteLiteral(expected.Name))) // RESTART has made it usable.
	}
	if actual.Owner != expected.Owner && (!actual.IsOwnerSuperuser || !expected.IsOwnerSuperuser) {
		statements = append(statements, "ALTER SEQUENCE "+expected.Name+" OWNER TO "+pg.QuoteIdentifier(expected.Owner))
	}
	appendPrivileges := func(format string, grants, excluded []string) {
		for _, grant := range grants {
			if privilege, grantee, _ := strings.Cut(grant, " "); !slices.Contains(excluded, grant) {
				statements = append(statements, fmt.Sprintf(format, privilege, expected.Name, grantee))
			}
		}
	}
	appendPrivileges("GRANT %s ON SEQUENCE %s TO %s", expected.Grants, actual.Grants)
	appendPrivileges("REVOKE %s ON SEQUENCE %s FROM %s", actual.Grants, expected.Grants)
	return statements
}

// Move has the two cells of a tenant's move.
type Move struct {
	Tenant                 domain.TenantKey
	Rules                  tenancy.SequenceRules
	Source, Target         *pgx.Conn
	SourceName, TargetName domain.CellName
}

// Plan is what a move has to do about sequences before its cutover.
type Plan struct {
	// Questions block the cutover.
	Questions []tenancy.OpenQuestion
	// Statements make the target's definitions equal to the source's.
	Statements []string
	// Names has the tenant's sequences, qualified and quoted.
	Names []string
}

// CreatePlan changes nothing.
func (move Move) CreatePlan(ctx context.Context) (Plan, error) {
	standalone, err := tenancy.ListStandaloneSequences(ctx, move.Source)
	if err != nil {
		return Plan{}, err
	}
	plan, names := Plan{Questions: move.Rules.ListOpenQuestions(move.SourceName, standalone)}, move.Rules.ListTenantNames(move.Tenant)
	if len(names) == 0 {
		return plan, nil
	}
	plan.Questions = append(plan.Questions, move.listMisspelledNames(names, standalone)...)
	sourceDefinitions, err := readDefinitions(ctx, move.Source, names)
	if err != nil {
		return Plan{}, err
	}
	targetDefinitions, err := readDefinitions(ctx, move.Target, names)
	if err != nil {
		return Plan{}, err
	}
	for _, expected := range sourceDefinitions {
		var actual definition
		if index := slices.IndexFunc(targetDefinitions, func(other definition) bool { return other.Name == expected.Name }); index >= 0 {
			actual = targetDefinitions[index]
		}
		plan.Names = append(plan.Names, expected.Name)
		if expected.Cycles {
			plan.Questions = append(plan.Questions, tenancy.OpenQuestion{
				Description: fmt.Sprintf("the tenant's sequence %s has CYCLE, so a cutover cannot stop it on cell %s, where it would repeat the new owner's values", expected.Name, move.SourceName),
				Remedy:      fmt.Sprintf("run on cell %s: `ALTER SEQUENCE %s NO CYCLE`", move.SourceName, expected.Name),
			})
		}
		if err := move.addStatements(ctx, &plan, expected, actual); err != nil {
			return Plan{}, err
		}
	}
	for _, actual := range targetDefinitions {
		if !slices.Contains(plan.Names, actual.Name) {
			if err := move.addDropStatement(ctx, &plan, actual); err != nil {
				return Plan{}, err
			}
		}
	}
	return plan, nil
}

// addDropStatement drops a sequence that only the target has, if the tenant's departure has exhausted it there. The tenant has dropped it since.
func (move Move) addDropStatement(ctx context.Context, plan *Plan, actual definition) error {
	var isDropped, isExhausted bool
	// A sequence that has become a column's is no longer among the definitions.
	err := move.Source.QueryRow(ctx, "SELECT to_regclass($1) IS NULL", actual.Name).Scan(&isDropped)
	if err == nil && isDropped {
		err = move.Target.QueryRow(ctx, `SELECT CASE WHEN pg_has_role($2::name, 'USAGE') THEN pg_sequence_last_value($1::text::regclass) = cellshift.get_sequence_limit($1::text) END IS TRUE`,
			actual.Name, actual.Owner).Scan(&isExhausted)
	}
	if err != nil {
		return fmt.Errorf("check whether sequence %s is obsolete: %w", actual.Name, err)
	}
	if isExhausted {
		plan.Statements = append(plan.Statements, "DROP SEQUENCE "+actual.Name)
	}
	return nil
}

// addStatements adds a question instead if the target's role cannot run them.
func (move Move) addStatements(ctx context.Context, plan *Plan, expected, actual definition) error {
	statements := expected.formatStatements(actual)
	if len(statements) == 0 {
		return nil
	}
	var isPermitted bool
	err := move.Target.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_roles, pg_namespace WHERE rolname = $1 AND nspname = $2
			AND pg_has_role(pg_roles.oid, 'USAGE') AND has_schema_privilege(pg_roles.oid, pg_namespace.oid, 'CREATE'))
		AND NOT EXISTS (SELECT FROM pg_roles WHERE rolname = $3 AND NOT pg_has_role(oid, 'USAGE'))`, expected.Owner, expected.Schema, actual.Owner).Scan(&isPermitted)
	switch {
	case err != nil:
		return fmt.Errorf("check the privileges for sequence %s: %w", expected.Name, err)
	case isPermitted:
		plan.Statements = append(plan.Statements, statements...)
	default:
		plan.Questions = append(plan.Questions, tenancy.OpenQuestion{
			Description: fmt.Sprintf("Cellshift's role cannot define the tenant's sequence %s on cell %s for its owner %s", expected.Name, move.TargetName, expected.Owner),
			Remedy:      fmt.Sprintf("run on cell %s: `%s`", move.TargetName, "BEGIN; "+moverSQL+strings.Join(statements, "; ")+"; COMMIT"),
		})
	}
	return nil
}

// listMisspelledNames finds a sequence that the application has named after a text key in another case, or with underscores for its punctuation.
// It may also be another tenant's, so it is not carried.
func (move Move) listMisspelledNames(names, standalone []tenancy.TableName) (questions []tenancy.OpenQuestion) {
	foldPunctuation := strings.NewReplacer("-", "_", ".", "_", " ", "_")
	foldName := func(name tenancy.TableName) string {
		return foldPunctuation.Replace(strings.ToLower(name.Schema + "\x00" + name.Name))
	}
	existing := map[string]tenancy.TableName{}
	for _, name := range standalone {
		if folded := foldName(name); move.Rules.GetKind(name) == tenancy.SequenceTenant && !slices.Contains(names, existing[folded]) {
			existing[folded] = name
		}
	}
	for _, name := range names {
		if other, exists := existing[foldName(name)]; exists && !slices.Contains(names, other) {
			questions = append(questions, tenancy.OpenQuestion{
				Description: fmt.Sprintf("sequence %s on cell %s differs only in case or punctuation from %s, the name for tenant %q, so it would stay behind", other, move.SourceName, name, move.Tenant),
				Remedy:      fmt.Sprintf("if it is this tenant's, make the application use the name %[1]s and rename it; otherwise run on cell %[2]s: `CREATE SEQUENCE %[1]s`", name, move.SourceName),
			})
		}
	}
	return questions
}

// ExecutePlan runs the plan's statements on the target, unless lease has ended.
func (move Move) ExecutePlan(ctx context.Context, plan Plan, lease fence.Lease) error {
	script := fence.GetLeaseCheckSQL(lease) + ";" + moverSQL + strings.Join(plan.Statements, ";")
	if err := fence.ExecuteDDL(ctx, move.Target, script); err != nil {
		return fmt.Errorf("define the tenant's sequences on cell %s: %w", move.TargetName, err)
	}
	return nil
}
