package tenancy

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// The top-level keys of Roles.
const (
	GuardedRolesKey   = "guarded_roles"
	UnguardedRolesKey = "unguarded_roles"
)

// Roles are the application's login roles, as a tenancy file declares them. Names are those of pg_roles, without SQL quoting.
type Roles struct {
	// Guarded can use tenants' tables only after naming a tenant.
	Guarded   []domain.RoleName
	unguarded Patterns
}

// GetRoles returns the values of guarded_roles and unguarded_roles.
func (config *Config) GetRoles() Roles { return config.roles }

// IsDeclared reports whether role is in guarded_roles, or matches an entry of unguarded_roles.
func (roles Roles) IsDeclared(role domain.RoleName) bool {
	return slices.Contains(roles.Guarded, role) || roles.unguarded.Matches(string(role))
}

// ListDeclared returns the entries of both lists.
func (roles Roles) ListDeclared() Patterns {
	return append(sliceutil.Map(roles.Guarded, func(role domain.RoleName) string { return string(role) }), roles.unguarded...)
}

func (parser *parser) parseRoles(file fields) Roles {
	roles := Roles{unguarded: parser.parsePatterns(file, UnguardedRolesKey, "backup")}
	for _, name := range parser.parsePatterns(file, GuardedRolesKey, "app") {
		switch line := file[GuardedRolesKey].Line; {
		case strings.ContainsAny(name, "*\x00"):
			parser.addError(line, "%s has the entry %q: expected the name of one role", GuardedRolesKey, name)
		case slices.Contains(roles.unguarded, name):
			parser.addError(line, "role %q is in both %s and %s: expected it in one", name, GuardedRolesKey, UnguardedRolesKey)
		case !slices.Contains(roles.Guarded, domain.RoleName(name)):
			roles.Guarded = append(roles.Guarded, domain.RoleName(name))
		}
	}
	return roles
}
