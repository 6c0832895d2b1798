// Package process runs background processes that any later program can find and stop.
//
// A process inherits a lock on its pid file, so the lock tells whether it is alive.
// Unlike a pid, that is not misled by zombies, pid reuse or a reboot.
package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	pollInterval     = 10 * time.Millisecond
	logTailLineCount = 15
)

// Handle names the files of a background process, which may or may not be running.
type Handle struct {
	PIDFile string
	LogFile string
}

// NewHandle returns the handle with the files basePath.pid and basePath.log.
func NewHandle(basePath string) Handle {
	return Handle{PIDFile: basePath + ".pid", LogFile: basePath + ".log"}
}

// Start runs command in its own session and appends its output to LogFile. Unless
// detached is true, on Linux the process gets SIGQUIT when the calling program ends.
func (h Handle) Start(command *exec.Cmd, detached bool) error {
	pidFile, err := h.lockPIDFile()
	if err != nil {
		return err
	}
	defer func() { _ = pidFile.Close() }()
	logFile, err := os.OpenFile(h.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()

	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = append(command.ExtraFiles, pidFile)
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Setsid = true
	if !detached {
		setParentDeathSignal(command.SysProcAttr)
	}
	started := make(chan error)
	go func() {
		// The kernel sends the parent-death signal when the starting thread ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil && command.Wait() != nil {
			h.logExitStatus(command.ProcessState)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", command.Path, err)
	}
	_, err = pidFile.WriteString(strconv.Itoa(command.Process.Pid) + "\n")
	return err
}

// logExitStatus explains the end of a process that could not log it, as after a signal. It does not recreate a deleted LogFile.
func (h Handle) logExitStatus(state *os.ProcessState) {
	if logFile, err := os.OpenFile(h.LogFile, os.O_WRONLY|os.O_APPEND, 0); err == nil {
		_, _ = fmt.Fprintf(logFile, "the process has ended with %v\n", state) // The caller has no other channel.
		_ = logFile.Close()
	}
}

func (h Handle) lockPIDFile() (*os.File, error) {
	file, err := os.OpenFile(h.PIDFile, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// GetPID holds a shared lock for an instant.
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	err = WaitUntil(ctx, func() error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) })
	if err == nil {
		err = file.Truncate(0)
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("lock %s: is the process already running? %w", h.PIDFile, err)
	}
	return file, nil
}

// GetPID returns the process ID, or 0 if the process and all its children have ended.
func (h Handle) GetPID() int {
	file, err := os.Open(h.PIDFile)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		// Closing is not enough: a concurrent fork can hold a copy of the descriptor.
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
		return 0
	}
	var pid int
	if _, err := fmt.Fscan(file, &pid); err != nil || pid <= 1 {
		return 0
	}
	return pid
}

// IsRunning reports whether the process is alive. A suspended process is alive.
func (h Handle) IsRunning() bool { return h.GetPID() != 0 }

// Signal sends signal to the process. It does nothing if the process has ended.
func (h Handle) Signal(signal syscall.Signal) error {
	if pid := h.GetPID(); pid != 0 {
		return sendSignal(pid, signal)
	}
	return nil
}

// SignalTree sends signal to the process and, on Linux, to its children.
func (h Handle) SignalTree(signal syscall.Signal) error {
	pid := h.GetPID()
	if pid == 0 {
		return nil
	}
	// A suspended parent cannot fork while its children are listed.
	err := sendSignal(pid, syscall.SIGSTOP)
	for _, child := range ListChildren(pid) {
		err = errors.Join(err, sendSignal(child, signal))
	}
	err = errors.Join(err, sendSignal(pid, signal))
	if signal != syscall.SIGSTOP {
		err = errors.Join(err, sendSignal(pid, syscall.SIGCONT))
	}
	return err
}

func sendSignal(pid int, signal syscall.Signal) error {
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send signal %q to pid %d: %w", signal, pid, err)
	}
	return nil
}

// Stop sends signal, also to a suspended process, and waits for the exit. After
// timeout it kills the process.
func (h Handle) Stop(ctx context.Context, signal syscall.Signal, timeout time.Duration) error {
	if err := errors.Join(h.Signal(signal), h.SignalTree(syscall.SIGCONT)); err != nil {
		return err
	}
	exitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if h.WaitForExit(exitCtx) == nil {
		return nil
	}
	return h.Kill(ctx)
}

// Kill sends SIGKILL to the process and its children, and waits for their exit.
func (h Handle) Kill(ctx context.Context) error {
	if err := h.SignalTree(syscall.SIGKILL); err != nil {
		return err
	}
	return h.WaitForExit(ctx)
}

// WaitForExit returns when the process and its children have ended.
func (h Handle) WaitForExit(ctx context.Context) error {
	return WaitUntil(ctx, func() error {
		if pid := h.GetPID(); pid != 0 {
			return fmt.Errorf("pid %d is still running", pid)
		}
		return nil
	})
}

// EnsureReady calls start if the process is not running, and waits until checkReady
// succeeds. It fails with the end of the log if the process that it started exits.
// A process that was already exiting when it was called is started again.
func (h Handle) EnsureReady(ctx context.Context, start func() error, checkReady func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hasStarted := false
	err := WaitUntil(ctx, func() error {
		if h.IsRunning() {
			return checkReady(ctx)
		}
		if hasStarted {
			cancel(errors.New("process exited"))
		} else if err := start(); err != nil {
			cancel(err)
		}
		hasStarted = true
		return errors.New("process is not ready")
	})
	if err != nil {
		return fmt.Errorf("%w; %s ends with:\n%s", err, h.LogFile, h.ReadLogTail(logTailLineCount))
	}
	return nil
}

// ReadLogTail returns the last lineCount lines of the log, or the error that prevented reading it.
func (h Handle) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(h.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// WaitUntil polls check until it succeeds. When ctx ends, the error includes check's last error.
func WaitUntil(ctx context.Context, check func() error) error {
	for interval := pollInterval; ; interval = min(interval+pollInterval/2, 10*pollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-time.After(interval):
		}
	}
}
