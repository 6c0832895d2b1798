package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// ownSessionVariable marks the process that runInOwnSession has started.
const ownSessionVariable = "CELLSHIFT_BENCH_OWN_SESSION"

// raiseClientPriority gives this program's clients the CPU that they would have on machines of their own. Linux divides a busy CPU
// among sessions, and each router and backend is one. As one session in a thousand, the clients would stall inside their transactions.
// The program must lead its session, so that no other is affected. Otherwise it runs itself again and exits. See journal/work-of-many-routers.md.
func raiseClientPriority() {
	if os.Getenv(ownSessionVariable) == "" {
		os.Exit(runInOwnSession())
	}
	raisePriority(os.Getpid())
}

// raisePriority gives the session of pid the highest scheduling weight. It does nothing unless raiseClientPriority has been called.
func raisePriority(pid int) {
	if os.Getenv(ownSessionVariable) == "" {
		return
	}
	if err := os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), []byte("-20"), 0); err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("a process keeps its scheduling weight, so it can cause stalls on a saturated machine; run as root to raise it", "pid", pid, "error", err)
	}
}

func runInOwnSession() (exitCode int) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	command := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), ownSessionVariable+"=1"), os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Run(); command.ProcessState == nil {
		slog.Error("cannot start the benchmark in its own session", "error", err)
		return 1
	}
	return command.ProcessState.ExitCode()
}
