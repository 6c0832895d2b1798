// Package pginstall finds the installations of PostgreSQL's programs on this machine.
package pginstall

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// BinDirectoryVariable names the environment variable that selects an installation.
const BinDirectoryVariable = "CELLSHIFT_PG_BIN"

const (
	minMajorVersion = 15
	maxMajorVersion = 18
)

// ErrNotInstalled reports that no supported installation was found.
var ErrNotInstalled = errors.New("no PostgreSQL 15 to 18 server found: install one (`make postgres` in a checkout), or set " +
	BinDirectoryVariable + " to the directory that contains initdb")

var versionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)`)

// Installation is a directory of PostgreSQL server programs.
type Installation struct {
	BinDirectory string
	MajorVersion int
}

// FindInstallation returns the installation in binDirectory. If that is empty, it
// uses CELLSHIFT_PG_BIN, and then the first result of ListInstallations.
func FindInstallation(binDirectory string) (Installation, error) {
	if binDirectory == "" {
		binDirectory = os.Getenv(BinDirectoryVariable)
	}
	if binDirectory != "" {
		return inspectInstallation(binDirectory)
	}
	installations := ListInstallations()
	if len(installations) == 0 {
		return Installation{}, ErrNotInstalled
	}
	return installations[0], nil
}

// ListInstallations returns one installation of each supported major version that
// is on PATH or in a usual location, in order of preference.
func ListInstallations() []Installation {
	var installations []Installation
	for _, directory := range listCandidateDirectories() {
		candidate, err := inspectInstallation(directory)
		hasSameVersion := func(other Installation) bool { return other.MajorVersion == candidate.MajorVersion }
		if err == nil && !slices.ContainsFunc(installations, hasSameVersion) {
			installations = append(installations, candidate)
		}
	}
	return installations
}

func listCandidateDirectories() []string {
	var directories []string
	if path, err := exec.LookPath("initdb"); err == nil {
		path, err = filepath.EvalSymlinks(path)
		if err == nil {
			directories = append(directories, filepath.Dir(path))
		}
	}
	patterns := []string{
		"/usr/lib/postgresql/*/bin",
		"/usr/pgsql-*/bin",
		"/usr/local/pgsql/bin",
		"/opt/postgresql-*/bin",
		"/opt/homebrew/opt/postgresql*/bin",
		"/usr/local/opt/postgresql*/bin",
		"/home/linuxbrew/.linuxbrew/opt/postgresql*/bin",
		"/Applications/Postgres.app/Contents/Versions/*/bin",
	}
	if home, err := os.UserHomeDir(); err == nil {
		// scripts/install-postgres installs here for an ordinary user.
		patterns = append(patterns, filepath.Join(home, ".cache/cellshift/postgresql-*/bin"))
	}
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern) // An invalid pattern has no matches.
		directories = append(directories, matches...)
	}
	return directories
}

func inspectInstallation(binDirectory string) (Installation, error) {
	binDirectory, err := filepath.Abs(binDirectory)
	if err != nil {
		return Installation{}, err
	}
	output, err := exec.Command(filepath.Join(binDirectory, "postgres"), "--version").Output()
	if err != nil {
		return Installation{}, fmt.Errorf("%s has no usable PostgreSQL server: %w", binDirectory, err)
	}
	majorVersion := 0
	if match := versionPattern.FindSubmatch(output); match != nil {
		majorVersion, _ = strconv.Atoi(string(match[1])) // The pattern matches only digits.
	}
	if majorVersion < minMajorVersion || majorVersion > maxMajorVersion {
		return Installation{}, fmt.Errorf("%s has PostgreSQL %d; versions %d to %d are supported",
			binDirectory, majorVersion, minMajorVersion, maxMajorVersion)
	}
	return Installation{BinDirectory: binDirectory, MajorVersion: majorVersion}, nil
}
