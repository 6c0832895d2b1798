package django_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// organization has two users. Both cells number organizations, users and notes from 1.
type organization struct {
	slug          domain.TenantKey
	cellNumber    int
	admin, member string
}

var organizations = []organization{{"acme", 1, "alice", "bob"}, {"globex", 1, "carol", "dave"}, {"initech", 2, "erin", "frank"}, {"umbrella", 2, "grace", "heidi"}}

type profile struct {
	Username    string
	IsAdmin     bool `json:"is_admin"`
	Permissions []string
}

func TestTenantsMoveAndRevertUnderTraffic(t *testing.T) {
	requireDjango(t)
	// The server reads the table of migrations when it starts, without a tenant.
	c := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleRouter, "--default-cell", "cell-1"))
	runManage(t, c.GetAppDSN(1), "migrate")
	runManage(t, c.GetAppDSN(2), "migrate")
	// A remap does not shift the keys of a shared table.
	pgtest.Exec(t, c.GetAppDSN(2), "SELECT setval('auth_user_id_seq', 1000)")
	for _, seeded := range organizations {
		runManage(t, c.GetAppDSN(seeded.cellNumber), "shell", "-c",
			fmt.Sprintf("from tracker.seed import *; create_organization(%q, %q, %q)", seeded.slug, seeded.admin, seeded.member))
	}
	draft := c.MustRun("tenancy", "infer", "--dsn", string(c.GetAdminDSN(1)), "--root", "tracker_organization", "--key", "slug")
	// The application has no groups, so the draft asks whether these empty tables are equal on all cells.
	draft = regexp.MustCompile(`# (public\.auth_group(_permissions)?: reference) # UNCLASSIFIED.*`).ReplaceAllString(draft, "$1")
	require.NotContains(t, draft, "# UNCLASSIFIED")
	c.RegisterCells(draft)
	serverURL := startServer(t, c)
	traffic := startTraffic(t, serverURL)

	t.Log("the draft alone refuses the colliding IDs")
	refusal := c.Run("move", "start", "acme", "--to", "cell-2", "--wait")
	require.Equal(t, 1, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "tracker_organization_pkey")
	require.Contains(t, refusal.Stderr, "`remap: true`")
	marked := regexp.MustCompile(`(?m)^(  public\.\w+: \{.*)\}`).ReplaceAllString(draft, "$1, remap: true}")
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("remap.yaml", marked))

	for index, policy := range []string{"remap", "isolate"} {
		moved := organizations[index]
		tenant, admin := string(moved.slug), newBrowser(serverURL, moved.slug, moved.admin)
		t.Logf("%s moves with the policy %s", tenant, policy)
		traffic.waitForWrites(c)
		c.MustRun("move", "start", tenant, "--to", "cell-2", "--on-collision", policy, "--wait")
		require.Contains(t, c.GetRoute(moved.slug).GetCell(), "cell-2")
		requireAdmin(t, admin)
		require.NoError(t, admin.call(t.Context(), "password", url.Values{"password": {"changed"}}, nil))
		traffic.waitForWrites(c)

		c.MustRun("move", "revert", tenant)
		require.Equal(t, "cell-1", c.GetRoute(moved.slug).GetCell())
		requireLoginStatus(t, admin, admin.password, http.StatusForbidden)
		admin.password = "changed"
		requireAdmin(t, admin)
		c.MustRun("move", "purge", tenant)
	}

	traffic.stopAndCheck(t)
	for _, neighbour := range organizations[2:] {
		requireAdmin(t, newBrowser(serverURL, neighbour.slug, neighbour.admin))
	}
	require.Equal(t, "erin frank grace heidi", pgtest.QueryValue[string](t, c.GetAppDSN(2), `SELECT string_agg(username, ' ' ORDER BY id) FROM auth_user`))
}

func requireLoginStatus(t *testing.T, user *browser, password string, expected int) {
	t.Helper()
	status, err := user.logIn(t.Context(), password)
	require.NoError(t, err)
	require.Equal(t, expected, status)
}

func requireAdmin(t *testing.T, admin *browser) {
	t.Helper()
	requireLoginStatus(t, admin, admin.password, http.StatusOK)
	var actual profile
	require.NoError(t, admin.call(t.Context(), "profile", nil, &actual))
	require.Equal(t, profile{Username: admin.username, IsAdmin: true, Permissions: []string{"tracker.delete_note"}}, actual)
}

// traffic has each organization's member write numbered notes.
type traffic struct {
	members            []*browser
	acknowledgedCounts []atomic.Int64
	isStopped          atomic.Bool
	writers            *errgroup.Group
	// ctx ends with the first failed request.
	ctx context.Context
}

func startTraffic(t *testing.T, serverURL string) *traffic {
	started := &traffic{acknowledgedCounts: make([]atomic.Int64, len(organizations))}
	started.writers, started.ctx = errgroup.WithContext(t.Context())
	for index, current := range organizations {
		member, count := newBrowser(serverURL, current.slug, current.member), &started.acknowledgedCounts[index]
		started.members = append(started.members, member)
		started.writers.Go(func() error {
			for ; !started.isStopped.Load(); count.Add(1) {
				if err := member.call(started.ctx, "notes/new", url.Values{"text": {fmt.Sprint(count.Load())}}, nil); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return started
}

// waitForWrites returns when every member has written again, or a request has failed, which stopAndCheck reports.
func (traffic *traffic) waitForWrites(c *testcluster.Cluster) {
	for index := range traffic.acknowledgedCounts {
		count := &traffic.acknowledgedCounts[index]
		expected := count.Load() + 3
		c.WaitUntil(func(context.Context) error {
			if count.Load() < expected && traffic.ctx.Err() == nil {
				return fmt.Errorf("user %s has written %d notes, expected %d", traffic.members[index].username, count.Load(), expected)
			}
			return nil
		})
	}
}

// stopAndCheck expects every acknowledged note exactly once, in its organization and with its author.
func (traffic *traffic) stopAndCheck(t *testing.T) {
	traffic.isStopped.Store(true)
	require.NoError(t, traffic.writers.Wait())
	for index, current := range organizations {
		expected := []string{current.admin + ": seed of " + current.admin, current.member + ": seed of " + current.member}
		for number := range traffic.acknowledgedCounts[index].Load() {
			expected = append(expected, fmt.Sprintf("%s: %d", current.member, number))
		}
		var actual []string
		require.NoError(t, traffic.members[index].call(t.Context(), "notes", nil, &actual))
		require.ElementsMatch(t, expected, actual)
		t.Logf("%s has its %d notes", current.slug, len(actual))
	}
}
