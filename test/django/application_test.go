// Package django_test moves tenants of a Django application that serves HTTP requests. It needs
// Django and psycopg2 for the system's Python, and is skipped without them unless CI is set.
package django_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/test/testcluster"
)

const python = "/usr/bin/python3"

func TestMain(m *testing.M) { testcluster.Main(m) }

func requireDjango(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), python, "-c", "import django, psycopg2").CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("install the packages python3-django and python3-psycopg2")
	}
	require.NoError(t, err, "%s", output)
}

func newManageCommand(ctx context.Context, dsn domain.DSN, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, python, append([]string{"-B", "manage.py"}, arguments...)...)
	command.Dir, command.Env = "testdata", append(os.Environ(), "DATABASE_URL="+string(dsn))
	return command
}

func runManage(t *testing.T, dsn domain.DSN, arguments ...string) {
	output, err := newManageCommand(t.Context(), dsn, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// startServer returns the URL of an application server that connects to the router.
func startServer(t *testing.T, c *testcluster.Cluster, environment ...string) string {
	ports, err := freeport.Reserve(1)
	require.NoError(t, err)
	address, server := freeport.FormatAddress(ports.First), process.NewHandle(filepath.Join(t.TempDir(), "django"))
	command := newManageCommand(context.Background(), c.GetRouterDSN(1), "runserver", "--noreload", address)
	command.Env = append(command.Env, environment...)
	require.NoError(t, server.Start(command, false))
	t.Cleanup(func() {
		assert.NoError(t, server.Kill(context.Background()))
		ports.Release()
		if t.Failed() {
			t.Logf("log of Django:\n%s", server.ReadLogTail(80))
		}
	})
	c.WaitUntil(func(ctx context.Context) error {
		_, _, err := newBrowser("http://"+address, "none", "").send(ctx, "ready", nil)
		return err
	})
	return "http://" + address
}

// browser is one person's HTTP client, with its cookies.
type browser struct {
	client                      *http.Client
	baseURL, username, password string
}

func newBrowser(serverURL string, tenant domain.TenantKey, username string) *browser {
	jar, _ := cookiejar.New(nil) // It never fails.
	client := &http.Client{Jar: jar, Timeout: testcluster.Timeout, Transport: &http.Transport{DisableKeepAlives: true}}
	return &browser{client: client, baseURL: fmt.Sprintf("%s/%s/", serverURL, tenant), username: username, password: username + "-password"}
}

// send repeats a request after status 503, with which the application reports a transaction that a cutover has rolled back.
func (b *browser) send(ctx context.Context, path string, form url.Values) (status int, body []byte, err error) {
	for status = http.StatusServiceUnavailable; status == http.StatusServiceUnavailable; {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, b.baseURL+path, strings.NewReader(form.Encode()))
		if err != nil {
			return 0, nil, err
		}
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		response, err := b.client.Do(request)
		if err != nil {
			return 0, nil, err
		}
		body, err = io.ReadAll(response.Body)
		_ = response.Body.Close() // It has been read.
		if err != nil {
			return 0, nil, err
		}
		status = response.StatusCode
	}
	return status, body, nil
}

func (b *browser) logIn(ctx context.Context, password string) (status int, err error) {
	status, _, err = b.send(ctx, "login", url.Values{"username": {b.username}, "password": {password}})
	return status, err
}

// call logs in when the session is refused: a remap changes the user's ID, which ends it. result may be nil.
func (b *browser) call(ctx context.Context, path string, form url.Values, result any) error {
	const maxLoginCount = 2 // A cutover can follow the first login.
	status, body, err := b.send(ctx, path, form)
	for count := 0; err == nil && status == http.StatusForbidden && count < maxLoginCount; count++ {
		status, err = b.logIn(ctx, b.password)
		if err == nil && status == http.StatusOK {
			status, body, err = b.send(ctx, path, form)
		} else {
			break
		}
	}
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s of user %s has status %d", path, b.username, status)
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(body, result)
}
