package django_test

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

var sharedSlugs = []domain.TenantKey{"acme", "globex"}

// validateForeignKeysSQL adds a second copy of each foreign key, which checks every row, and rolls that back.
const validateForeignKeysSQL = `BEGIN; DO $$ DECLARE statement text; BEGIN
	FOR statement IN SELECT format('ALTER TABLE %s ADD %s', conrelid::regclass, pg_get_constraintdef(oid)) FROM pg_constraint
		WHERE contype = 'f' AND connamespace = 'public'::regnamespace
	LOOP EXECUTE statement; END LOOP; END $$; ROLLBACK`

func TestUserOfTwoOrganizationsWorksAcrossAMove(t *testing.T) {
	t.Parallel()
	requireDjango(t)
	c := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleRouter, "--default-cell", "cell-1"))
	runManage(t, c.GetAppDSN(1), "migrate")
	runManage(t, c.GetAppDSN(2), "migrate")
	runManage(t, c.GetAppDSN(1), "shell", "-c", `from tracker.seed import *
create_organization("acme", "alice", "bob"); create_organization("globex", "carol", "dave")
Membership.objects.create(organization=Organization.objects.get(slug="globex"), user=User.objects.get(username="alice"), is_admin=True)`)
	draft := c.MustRun("tenancy", "infer", "--dsn", string(c.GetAdminDSN(1)), "--root", "tracker_organization", "--key", "slug")
	require.Contains(t, draft, "public.auth_user: global")
	c.RegisterGuardedCells(draft)
	serverURL := startServer(t, c, "GLOBAL_HOME=cell-1")

	var isStopped atomic.Bool
	var noteCount, signUpCount atomic.Int64
	clients, ctx := errgroup.WithContext(t.Context())
	alice := newBrowser(serverURL, "acme", "alice")
	for count, runRound := range map[*atomic.Int64]func(int64) error{
		&noteCount: func(number int64) error { return changePasswordAndWrite(ctx, alice, number) },
		&signUpCount: func(number int64) error {
			return signUpAndJoin(ctx, newBrowser(serverURL, "acme", fmt.Sprint("user", number)))
		},
	} {
		clients.Go(func() (err error) {
			for !isStopped.Load() && err == nil {
				err = runRound(count.Add(1))
			}
			return err
		})
	}
	for _, command := range []string{"move start acme --to cell-2 --wait", "move revert acme", "move start acme --to cell-2 --wait", "move purge acme"} {
		c.MustRun(strings.Fields(command)...)
		// The next round but one has started when a whole round has followed the command.
		expectedNoteCount, expectedSignUpCount := noteCount.Load()+2, signUpCount.Load()+2
		c.WaitUntil(func(context.Context) error {
			if ctx.Err() == nil && (noteCount.Load() < expectedNoteCount || signUpCount.Load() < expectedSignUpCount) {
				return fmt.Errorf("the clients have not completed a round after `%s`", command)
			}
			return nil
		})
	}
	isStopped.Store(true)
	require.NoError(t, clients.Wait())
	t.Logf("%d password changes and %d sign-ups", noteCount.Load(), signUpCount.Load())

	require.Equal(t, "cell-2", c.GetRoute("acme").GetCell())
	requireAdmin(t, alice)
	var expected []string
	for number := range noteCount.Load() {
		expected = append(expected, fmt.Sprint("alice: ", number+1))
	}
	for _, slug := range sharedSlugs {
		var notes []string
		require.NoError(t, alice.switchOrganization(slug).call(t.Context(), "notes", nil, &notes))
		require.Len(t, notes, len(expected)+2)
		require.Subset(t, notes, expected)
	}
	require.Equal(t, signUpCount.Load()+2, pgtest.QueryValue[int64](t, c.GetUnguardedDSN(2), "SELECT count(*) FROM tracker_membership"))
	validateForeignKeys(t, c)

	deleteAccount(t, c, serverURL, alice)
}

// deleteAccount follows the remedy of a refused deletion, and then deletes user, who has rows in both organizations, while the home has an old copy.
func deleteAccount(t *testing.T, c *testcluster.Cluster, serverURL string, user *browser) {
	// The ORM's cascade reads tenants' tables on the home, so a guarded session would not reach the deletion.
	other := newBrowser(startServer(t, c, "GLOBAL_HOME=cell-1", "DATABASE_URL="+string(c.GetRouterDSN(1))+"&options=-c%20role%3Dnone"), "acme", "user1")
	require.NoError(t, other.call(t.Context(), "profile", nil, nil))
	status, refusal, err := other.send(t.Context(), "delete-account", nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusConflict, status, "%s", refusal)
	require.Contains(t, string(refusal), "on_delete=DO_NOTHING")
	statements := strings.Join(regexp.MustCompile(`(?m)^ALTER TABLE .*`).FindAllString(string(refusal), -1), "\n")
	migration := c.NewCommand(t.Context(), "migrate", "--", python, "-B", "testdata/manage.py", "shell", "-c",
		"import os; from django.db import connection; connection.cursor().execute(os.environ['REMEDY'])")
	migration.Env = append(migration.Env, "DATABASE_URL="+string(c.GetAppDSN(1)), "REMEDY="+statements)
	output, err := migration.CombinedOutput()
	require.NoError(t, err, "%s", output)

	c.MustRun("move", "start", "globex", "--to", "cell-2", "--wait")
	password := user.password
	user = newBrowser(startServer(t, c, "GLOBAL_HOME=cell-1", "DATABASE_CASCADES=1"), "acme", user.username)
	user.password = password
	require.NoError(t, user.call(t.Context(), "profile", nil, nil))
	// The controllers notice a migration within seconds.
	c.WaitUntil(func(ctx context.Context) error { return user.expectStatus(ctx, http.StatusOK, "delete-account", nil) })
	require.NoError(t, user.expectStatus(t.Context(), http.StatusForbidden, "login", url.Values{"username": {user.username}, "password": {password}}))
	pgtest.Exec(t, c.GetAppDSN(2), "SELECT cellshift.wait_for_global_tables()")
	c.MustRun("move", "revert", "globex")
	for slug, expected := range map[domain.TenantKey][]string{"acme": {"bob: seed of bob"}, "globex": {"carol: seed of carol", "dave: seed of dave"}} {
		var notes []string
		require.NoError(t, newBrowser(serverURL, slug, strings.Split(expected[0], ":")[0]).call(t.Context(), "notes", nil, &notes))
		require.ElementsMatch(t, expected, notes)
	}
	validateForeignKeys(t, c)
}

// switchOrganization returns the same session for the paths of another organization.
func (b *browser) switchOrganization(slug domain.TenantKey) *browser {
	other := *b
	other.baseURL += "../" + string(slug) + "/"
	parsed, _ := url.Parse(other.baseURL) // newBrowser has built it.
	other.baseURL = parsed.JoinPath("/").String()
	return &other
}

func (b *browser) expectStatus(ctx context.Context, expected int, path string, form url.Values) error {
	status, _, err := b.send(ctx, path, form)
	if err == nil && status != expected {
		return fmt.Errorf("%s%s of user %s has status %d, expected %d", b.baseURL, path, b.username, status, expected)
	}
	return err
}

// changePasswordAndWrite expects the new password to apply at once in the other organization, and the session to work in both.
func changePasswordAndWrite(ctx context.Context, user *browser, number int64) error {
	first, second := user.switchOrganization(sharedSlugs[number%2]), user.switchOrganization(sharedSlugs[1-number%2])
	oldLogin := url.Values{"username": {user.username}, "password": {user.password}}
	user.password = fmt.Sprint("password ", number)
	newLogin, note := url.Values{"username": {user.username}, "password": {user.password}}, url.Values{"text": {fmt.Sprint(number)}}
	if err := first.call(ctx, "password", newLogin, nil); err != nil {
		return err
	}
	return cmp.Or(second.expectStatus(ctx, http.StatusForbidden, "login", oldLogin), second.expectStatus(ctx, http.StatusOK, "login", newLogin),
		first.expectStatus(ctx, http.StatusOK, "notes/new", note), second.expectStatus(ctx, http.StatusOK, "notes/new", note))
}

func signUpAndJoin(ctx context.Context, user *browser) error {
	form := url.Values{"username": {user.username}, "password": {user.password}}
	return cmp.Or(user.expectStatus(ctx, http.StatusOK, "sign-up", form), user.expectStatus(ctx, http.StatusOK, "join", form),
		user.switchOrganization("globex").expectStatus(ctx, http.StatusConflict, "sign-up", form),
		user.expectStatus(ctx, http.StatusOK, "login", form), user.expectStatus(ctx, http.StatusOK, "profile", nil))
}

func validateForeignKeys(t *testing.T, c *testcluster.Cluster) {
	for index := range c.Cells {
		pgtest.Exec(t, c.GetUnguardedDSN(index+1), validateForeignKeysSQL)
	}
}
