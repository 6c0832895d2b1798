//go:build failpoints

package failpoint

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	maxActionBytes = 256
	actionEnable   = "enable"
)

type entry struct {
	status Status
	run    func(replaced <-chan struct{})
	// replaced is closed by the next request that arms or disarms the failpoint.
	replaced chan struct{}
}

var (
	mutex   sync.Mutex
	entries = map[Name]*entry{}
)

// Reach counts a hit of name. If name is armed, Reach disarms it and runs its action.
func Reach(name Name) {
	mutex.Lock()
	point := getEntryLocked(name)
	point.status.Hits++
	action, run, replaced := point.status.Action, point.run, point.replaced
	point.status.Action, point.run = "", nil
	mutex.Unlock()
	if run != nil {
		slog.Warn("failpoint triggered", "name", name, "action", action)
		run(replaced)
	}
}

// IsEnabled reports whether name has the action "enable", which lasts until name is disarmed.
// The caller then injects a defect or skips a check. Only the calls that return true count as hits.
func IsEnabled(name Name) bool {
	mutex.Lock()
	defer mutex.Unlock()
	point := entries[name]
	if point == nil || point.status.Action != actionEnable {
		return false
	}
	point.status.Hits++
	return true
}

// RegisterHandlers adds the endpoints in the package comment to mux.
func RegisterHandlers(mux *http.ServeMux) {
	mux.HandleFunc("GET /failpoints", handleList)
	mux.HandleFunc("GET /failpoints/{$}", handleList)
	mux.HandleFunc("PUT /failpoints/{name...}", handleArm)
	mux.HandleFunc("DELETE /failpoints/{name...}", func(response http.ResponseWriter, request *http.Request) {
		setAction(response, Name(request.PathValue("name")), "", nil)
	})
}

func getEntryLocked(name Name) *entry {
	if entries[name] == nil {
		entries[name] = &entry{status: Status{Name: name}, replaced: make(chan struct{})}
	}
	return entries[name]
}

// setAction sends the response before the action can stop or kill the process.
func setAction(response http.ResponseWriter, name Name, action string, run func(<-chan struct{})) {
	mutex.Lock()
	defer mutex.Unlock()
	point := getEntryLocked(name)
	close(point.replaced)
	point.status.Action, point.run, point.replaced = action, run, make(chan struct{})
	response.Header().Set("Content-Length", "0")
	_ = http.NewResponseController(response).Flush() // Fails only if the client has disconnected.
}

func handleList(response http.ResponseWriter, _ *http.Request) {
	mutex.Lock()
	statuses := make([]Status, 0, len(entries))
	for _, point := range entries {
		statuses = append(statuses, point.status)
	}
	mutex.Unlock()
	slices.SortFunc(statuses, func(a, b Status) int { return cmp.Compare(a.Name, b.Name) })
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(statuses) // Fails only if the client has disconnected.
}

func handleArm(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxActionBytes))
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	action := strings.TrimSpace(string(body))
	run, err := parseAction(action)
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	setAction(response, Name(request.PathValue("name")), action, run)
}

func parseAction(action string) (func(replaced <-chan struct{}), error) {
	switch verb, argument, _ := strings.Cut(action, "="); verb {
	case actionEnable:
		return nil, nil
	case "kill":
		return func(<-chan struct{}) { killProcess() }, nil
	case "stop":
		return func(<-chan struct{}) { stopProcess() }, nil
	case "block":
		return func(replaced <-chan struct{}) { <-replaced }, nil
	case "sleep":
		duration, err := time.ParseDuration(argument)
		if err != nil {
			return nil, fmt.Errorf("parse the duration of %q: %w", action, err)
		}
		return func(<-chan struct{}) { time.Sleep(duration) }, nil
	default:
		return nil, fmt.Errorf("action is %q, expected enable, kill, stop, block or sleep=DURATION", action)
	}
}

// killProcess never returns, because signal delivery is asynchronous.
func killProcess() {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process may always signal itself.
	select {}
}

// stopProcess returns only after SIGCONT, so the caller executes nothing past the failpoint before the stop.
func stopProcess() {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	defer signal.Stop(continued)
	_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // A process may always signal itself.
	<-continued
}
