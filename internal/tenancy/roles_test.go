package tenancy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const rootDeclaration = "root: {table: public.org, key: id}\n"

func TestRolesAreDeclaredByNameOrPattern(t *testing.T) {
	t.Parallel()
	config, err := tenancy.Parse([]byte(rootDeclaration + "guarded_roles: [app, Web, app]\nunguarded_roles: [backup, \"report_*\", \"a[\"]"))
	require.NoError(t, err)
	require.Equal(t, []domain.RoleName{"app", "Web"}, config.GetRoles().Guarded)
	for role, expected := range map[domain.RoleName]bool{"app": true, "web": false, "backup": true, "report_1": true, "report": false, "a[": true} {
		require.Equal(t, expected, config.GetRoles().IsDeclared(role), role)
	}
}

func TestInvalidRoleDeclarationsAreRefused(t *testing.T) {
	t.Parallel()
	for declaration, expected := range map[string]string{
		"guarded_roles: [app]\nunguarded_roles: app": `line 2: role "app" is in both`,
		`guarded_roles: ["app_*"]`:                   "line 2: guarded_roles has the entry",
		"unguarded_roles: {app: true}":               "line 2: an entry of unguarded_roles must be",
	} {
		_, err := tenancy.Parse([]byte(rootDeclaration + declaration))
		require.ErrorContains(t, err, expected)
	}
}
