package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// getCredential returns the user that runs the servers, or nil for the current
// user. PostgreSQL refuses to run as root.
var getCredential = sync.OnceValues(func() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	for _, name := range []string{"postgres", "nobody"} {
		account, err := user.Lookup(name)
		if err != nil {
			continue
		}
		uid, uidErr := strconv.Atoi(account.Uid)
		gid, gidErr := strconv.Atoi(account.Gid)
		return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, errors.Join(uidErr, gidErr)
	}
	return nil, errors.New("PostgreSQL cannot run as root, and neither user postgres nor user nobody exists")
})

// setServerOwner makes the servers' user the owner of path.
func setServerOwner(path string) error {
	credential, err := getCredential()
	if credential == nil || err != nil {
		return err
	}
	return os.Lchown(path, int(credential.Uid), int(credential.Gid))
}

// writeFile creates or replaces a private file, named relative to the server's directory.
func (s *Server) writeFile(name, content string) error {
	// The directory belongs to a less privileged user, whose symbolic links must not lead out of it.
	root, err := os.OpenRoot(s.Directory)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	if err := root.WriteFile(name, []byte(content), 0o600); err != nil {
		return err
	}
	return setServerOwner(filepath.Join(s.Directory, name))
}

// withCommand calls use with a command that runs program as the servers' user.
// The string {directory} in an argument stands for the server's directory.
//
// That user may be unable to traverse an ancestor of the directory, such as /root.
// The program then inherits a descriptor of the directory and reaches it through
// /proc/self/fd, which grants access to nothing else.
func (s *Server) withCommand(ctx context.Context, program string, arguments []string, use func(*exec.Cmd) error) error {
	credential, err := getCredential()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, filepath.Join(s.BinDirectory, program))
	command.Dir = "/"
	command.Env = append([]string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C"}, s.Environment...)
	if libraryPath := os.Getenv("LD_LIBRARY_PATH"); libraryPath != "" {
		command.Env = append(command.Env, "LD_LIBRARY_PATH="+libraryPath)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: credential}
	directory := s.Directory
	if credential != nil && runtime.GOOS == "linux" && !isTraversable(filepath.Dir(directory)) {
		descriptor, err := os.Open(directory)
		if err != nil {
			return err
		}
		defer func() { _ = descriptor.Close() }()
		command.ExtraFiles = []*os.File{descriptor}
		directory = "/proc/self/fd/3"
	}
	for _, argument := range arguments {
		command.Args = append(command.Args, strings.ReplaceAll(argument, "{directory}", directory))
	}
	err = use(command)
	if credential != nil && errors.Is(err, os.ErrPermission) && !isTraversable(s.BinDirectory) {
		return fmt.Errorf("uid %d, which runs PostgreSQL for root, cannot access %s: %w", credential.Uid, s.BinDirectory, err)
	}
	return err
}

// runProgram runs a PostgreSQL utility to its end, as withCommand describes.
func (s *Server) runProgram(ctx context.Context, program string, arguments ...string) error {
	return s.withCommand(ctx, program, arguments, func(command *exec.Cmd) error {
		command.Env = append(command.Env, "PGPASSWORD="+s.AdminPassword)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s for %s: %w: %s", program, s.Name, err, bytes.TrimSpace(output))
		}
		return nil
	})
}

// isTraversable reports whether every user can traverse directory and its ancestors.
func isTraversable(directory string) bool {
	resolved, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return false
	}
	for _, path := range []string{directory, resolved} {
		for ; path != "/"; path = filepath.Dir(path) {
			if info, err := os.Stat(path); err != nil || info.Mode()&0o001 == 0 {
				return false
			}
		}
	}
	return true
}
