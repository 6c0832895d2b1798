package router_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router"
	"github.com/cellshift/cellshift/internal/router/auth"
)

// newUsers returns a store with the application's role.
func (f *fixture) newUsers(secret string) *auth.Store {
	users := auth.NewStore()
	require.NoError(f.t, users.Load([]byte(postgres.AppRole+":"+secret)))
	return users
}

func TestVerifiersLogInAndAreReloaded(t *testing.T) {
	users := auth.NewStore()
	f := newFixture(t, func(config *router.Config) { config.Users = users })
	role := "role_" + rand.Text()
	f.executeSQL(f.admins[0], fmt.Sprintf("CREATE ROLE %s LOGIN IN ROLE %s", pg.QuoteIdentifier(role), postgres.AppRole))
	setPassword := func(secret string) string {
		f.executeSQL(f.admins[0], fmt.Sprintf("ALTER ROLE %s PASSWORD %s", pg.QuoteIdentifier(role), pg.QuoteLiteral(secret)))
		return f.queryText(f.admins[0], "SELECT rolpassword FROM pg_authid WHERE rolname = "+pg.QuoteLiteral(role))
	}
	tryLogin := func(database, password string) error {
		conn, err := f.tryConnect(database, "user", role, "password", password)
		if err != nil {
			return err
		}
		return f.trySQL(conn, "SELECT FROM item")
	}
	newVerifier, oldVerifier := setPassword("new"), setPassword("old")

	require.NoError(t, users.Load([]byte(role+":"+oldVerifier)))
	f.requireCode(pgerrcode.InvalidPassword, tryLogin("app@1", oldVerifier))
	openConn := f.connectClient("app@1", "user", role, "password", "old")
	require.Equal(t, role, f.queryText(openConn, "SELECT session_user"))

	// The cells still have the old verifier, and tenant 3 needs a new backend.
	require.NoError(t, users.Load([]byte(role+":"+newVerifier)))
	f.requireCode(pgerrcode.InvalidPassword, tryLogin("app@1", "old"))
	require.NoError(t, tryLogin("app@3", "new"))

	require.Error(t, users.Load([]byte("no separator")))
	require.NoError(t, tryLogin("app@1", "new"))

	require.NoError(t, users.Load([]byte("other:password")))
	f.requireCode(pgerrcode.InvalidPassword, tryLogin("app@1", "new"))
	require.Equal(t, role, f.queryText(openConn, "SELECT session_user"))

	// The same password with another salt gives another key.
	require.NoError(t, users.Load([]byte(role+":"+newVerifier)))
	setPassword("new")
	f.startRouter(func(config *router.Config) { config.Users = users })
	require.ErrorContains(t, tryLogin("app@1", "new"), "the role's verifier on the cell differs from that in the users file")
	setPassword(newVerifier)
	f.startRouter(func(config *router.Config) { config.Users = users })
	require.NoError(t, tryLogin("app@1", "new"))
}
