//go:build failpoints

package failpoint_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const actionVariable = "FAILPOINT_TEST_ACTION"

func sendRequest(method, path, body string) *httptest.ResponseRecorder {
	mux := http.NewServeMux()
	failpoint.RegisterHandlers(mux)
	response := httptest.NewRecorder()
	mux.ServeHTTP(response, httptest.NewRequest(method, path, strings.NewReader(body)))
	return response
}

// TestMain turns the test binary into a process that reaches one armed failpoint.
func TestMain(m *testing.M) {
	if action := os.Getenv(actionVariable); action != "" {
		sendRequest(http.MethodPut, "/failpoints/child/step", action)
		failpoint.Reach("child/step")
		return
	}
	m.Run()
}

func startChild(t *testing.T, action string) *exec.Cmd {
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), actionVariable+"="+action)
	require.NoError(t, child.Start())
	return child
}

func TestKillEndsTheProcess(t *testing.T) {
	t.Parallel()
	require.EqualError(t, startChild(t, "kill").Wait(), "signal: killed")
}

func TestStopSuspendsTheProcessUntilSIGCONT(t *testing.T) {
	t.Parallel()
	child := startChild(t, "stop")
	var status syscall.WaitStatus
	_, err := syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.False(t, status.Exited() || status.Signaled())
	require.NoError(t, child.Process.Signal(syscall.SIGCONT))
	require.NoError(t, child.Wait())
}

func TestActionRunsOnce(t *testing.T) {
	t.Parallel()
	listStatuses := func() (statuses []failpoint.Status) {
		require.NoError(t, json.Unmarshal(sendRequest(http.MethodGet, "/failpoints", "").Body.Bytes(), &statuses))
		return statuses
	}
	require.Equal(t, http.StatusBadRequest, sendRequest(http.MethodPut, "/failpoints/a/b", "panic").Code)
	require.Equal(t, http.StatusOK, sendRequest(http.MethodPut, "/failpoints/a/b", "sleep=1ms").Code)
	armed := listStatuses()[0]
	require.Equal(t, "sleep=1ms", armed.Action)
	failpoint.Reach("a/b")
	require.Equal(t, []failpoint.Status{{Name: "a/b", Hits: armed.Hits + 1}}, listStatuses())
}
