package tenancy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/tenancy"
)

const referenceDDL = `
	CREATE TABLE organizations (id bigint PRIMARY KEY);
	CREATE TABLE users (id bigint PRIMARY KEY, name text, created_at timestamptz);
	CREATE TABLE prices (region text, code integer, amount numeric, PRIMARY KEY (region, code));
	CREATE TABLE projects (id bigint PRIMARY KEY, organization_id bigint REFERENCES organizations);
	CREATE TABLE tickets (n integer PRIMARY KEY, project_id bigint REFERENCES projects, author_id bigint REFERENCES users,
		subject_type text, subject_id text, region text, code integer, invoice_id bigint);
	CREATE TABLE unlisted (project_id bigint REFERENCES projects);
	INSERT INTO users VALUES (7), (8);
	INSERT INTO prices VALUES ('eu', 1);
	INSERT INTO tickets (n, subject_type, subject_id, region, code) VALUES (1, 'User', '7', 'eu', 1), (2, 'Team', '7', 'eu', 2), (3, 'User', 'x', NULL, 1)`

const referenceFile = fileHeader + `
  users: {kind: shared, remap: true}
  prices: {kind: shared, immutable: true}
  projects: {column: organization_id}
  tickets: {parent: {column: project_id, table: projects}}
references:
`

func TestReferencesMergeForeignKeysRulesAndDeclarations(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, referenceDDL)
	schema := database.loadSchema(referenceFile + `
  - {from: tickets, column: author_id, to: users, compare: [name]}
  - {from: tickets, column: subject_id, to: users, when: {subject_type: User}, dangling: true}
  - {from: tickets, column: [region, code], to: prices}
  - {from: tickets, column: invoice_id, to: none}
  - {from: future, column: user_id, to: users}`)
	tickets := getTable(t, schema, "tickets")
	var descriptions []string
	for _, reference := range tickets.References {
		descriptions = append(descriptions, reference.String())
	}
	require.Equal(t, []string{
		"foreign key tickets_author_id_fkey from public.tickets (author_id) to public.users",
		"foreign key tickets_project_id_fkey from public.tickets (project_id) to public.projects",
		"reference from public.tickets (subject_id) to public.users",
		"reference from public.tickets (region, code) to public.prices",
	}, descriptions)
	author, project, subject, price := tickets.References[0], tickets.References[1], tickets.References[2], tickets.References[3]
	require.Equal(t, []string{"name"}, listColumnNames(author.ComparedColumns))
	require.Same(t, tickets.Parents[0], project.Link)
	require.True(t, subject.AllowsDangling)
	require.Equal(t, []string{"invoice_id"}, listColumnNames(tickets.OpaqueColumns))
	require.Equal(t, tenancy.SharingImmutable, price.Parent.Sharing)
	require.True(t, author.Parent.Remap)
	require.Len(t, project.Parent.ReferencedBy, 2)
	require.Equal(t, tenancy.KindLocal, project.Parent.ReferencedBy[1].Child.Kind)

	require.Equal(t, []string{"1"}, database.listRows(tickets, subject.GetNamingPredicate("t")))
	require.Equal(t, []string{"1", "2"}, database.listRows(tickets, price.GetNamingPredicate("t")))
	for _, reference := range []*tenancy.Reference{subject, price} {
		require.Equal(t, []string{"1"}, database.listRows(tickets, "EXISTS (SELECT FROM "+reference.Parent.GetRelation()+" p WHERE "+reference.GetJoinCondition("t", "p")+")"))
	}
}

func TestReferenceRulesAreCheckedAgainstTheCatalog(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, referenceDDL)
	for entry, expected := range map[string]string{
		"{from: tickets, column: missing, to: users}":                        "table public.tickets has no column missing",
		"{from: tickets, column: invoice_id, to: invoices}":                  "referenced table public.invoices does not exist",
		"{from: tickets, column: invoice_id, to: prices}":                    "has no primary key of 1 columns",
		"{from: tickets, column: subject_id, to: users, key: name}":          "has no unique index on name",
		"{from: users, column: created_at, to: projects}":                    "cannot reference public.projects.id",
		"{from: tickets, column: author_id, to: users, compare: [missing]}":  "table public.users has no column missing",
		"{from: tickets, column: invoice_id, to: users, when: {code: text}}": `invalid value "text"`,
	} {
		_, err := database.tryLoadSchema(referenceFile + "  - " + entry)
		require.ErrorContains(t, err, "line 9: ", entry)
		require.ErrorContains(t, err, expected, entry)
	}
}
