package isolate

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
)

var (
	versionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)`)
	// fenceEntryPattern matches the archive entries of Cellshift's triggers and of the policies that call it, which are outside its schema.
	fenceEntryPattern = regexp.MustCompile(`(?m)^\d+; \d+ \d+ ((EVENT TRIGGER -|TRIGGER .*|COMMENT .*TRIGGER) (!|.?~|RI_)?[cC]ellshift_|POLICY .* cellshift_hide_).*$`)
	// cronEntryPattern matches the archive entries of pg_cron, which only one database of a server can have.
	cronEntryPattern = regexp.MustCompile(`(?m)^\d+; \d+ \d+ ((EXTENSION -|COMMENT - EXTENSION) pg_cron|(ACL|DEFAULT ACL|POLICY|ROW SECURITY) cron|ACL - SCHEMA cron) .*$`)
	// lateEntryPattern matches the entries of check constraints that are NOT VALID, and the comments that can be theirs.
	lateEntryPattern = regexp.MustCompile(`(?m)^\d+; \d+ \d+ (CHECK CONSTRAINT|COMMENT .* CONSTRAINT) .*$`)
	errorLinePattern = regexp.MustCompile(`(?m)^pg_restore: error: .*$`)
)

// programDirectory contains pg_dump and pg_restore.
type programDirectory string

// findPrograms returns the oldest programs that can dump the server.
func findPrograms(ctx context.Context, server *pgx.Conn) (programDirectory, error) {
	var serverVersion int
	if err := server.QueryRow(ctx, `SELECT current_setting('server_version_num')::int / 10000`).Scan(&serverVersion); err != nil {
		return "", err
	}
	candidates := filepath.SplitList(os.Getenv(pginstall.BinDirectoryVariable))
	for _, installation := range pginstall.ListInstallations() {
		candidates = append(candidates, installation.BinDirectory)
	}
	// Client packages install no server, so ListInstallations omits them.
	for _, pattern := range []string{"/usr/lib/postgresql/*/bin", "/usr/pgsql-*/bin"} {
		directories, _ := filepath.Glob(pattern) // The patterns are valid.
		candidates = append(candidates, directories...)
	}
	if path, err := exec.LookPath("pg_dump"); err == nil {
		candidates = append(candidates, filepath.Dir(path))
	}

	var best programDirectory
	bestVersion := 0
	for _, candidate := range candidates {
		output, _ := programDirectory(candidate).runProgram(ctx, nil, "pg_dump", "--version") // A broken candidate prints no version.
		if match := versionPattern.FindSubmatch(output); match != nil {
			if version, _ := strconv.Atoi(string(match[1])); version >= serverVersion && (best == "" || version < bestVersion) {
				best, bestVersion = programDirectory(candidate), version
			}
		}
	}
	if best == "" {
		return "", fmt.Errorf("no pg_dump of PostgreSQL %d or later found on the controller's host: install the client programs, or set %s to their directory",
			serverVersion, pginstall.BinDirectoryVariable)
	}
	return best, nil
}

// copySchema copies every object, with its owner and grants, except Cellshift's own, pg_cron, publications and subscriptions.
// It calls copyRows before it adds the check constraints that those rows can violate.
func (programs programDirectory) copySchema(ctx context.Context, from domain.DSN, to Access, copyRows func() error) error {
	fromEnvironment, err := buildEnvironment(from)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "cellshift-isolate-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	archivePath, listPath := filepath.Join(directory, "schema.dump"), filepath.Join(directory, "schema.list")

	if _, err := programs.runProgram(ctx, fromEnvironment, "pg_dump", "--no-password", "--schema-only", "--format=custom", "--exclude-schema=cellshift|cellshift_admin",
		"--no-publications", "--no-subscriptions", "--lock-wait-timeout=30s", "--file="+archivePath); err != nil {
		return err
	}
	entries, err := programs.runProgram(ctx, nil, "pg_restore", "--list", archivePath)
	if err != nil {
		return err
	}
	restore := func(entries []string, dsn domain.DSN) error {
		environment, err := buildEnvironment(dsn)
		if err != nil {
			return err
		}
		if err := os.WriteFile(listPath, []byte(strings.Join(entries, "\n")), 0o600); err != nil {
			return err
		}
		// An empty connection string makes pg_restore connect as the environment says.
		_, err = programs.runProgram(ctx, environment, "pg_restore", "--no-password", "--dbname=postgresql://", "--use-list="+listPath, archivePath)
		if err != nil && !isUnknownSettingError(err) {
			return err
		}
		return nil
	}
	if bytes.Contains(entries, []byte(" EXTENSION - pg_cron ")) {
		entries = cronEntryPattern.ReplaceAll(entries, nil)
	}
	list, err := omitOwnCatalogGrants(ctx, from, string(fenceEntryPattern.ReplaceAll(entries, nil)))
	if err != nil {
		return err
	}
	if err := restoreEntries(ctx, lateEntryPattern.ReplaceAllString(list, ""), to, restore); err != nil {
		return err
	}
	if err := copyRows(); err != nil {
		return err
	}
	return restoreEntries(ctx, strings.Join(lateEntryPattern.FindAllString(list, -1), "\n"), to, restore)
}

// isUnknownSettingError is true if the only failure is that pg_restore 17 or later sets transaction_timeout on an older server.
func isUnknownSettingError(err error) bool {
	lines := errorLinePattern.FindAllString(err.Error(), -1)
	for _, line := range lines {
		if !strings.Contains(line, `unrecognized configuration parameter "transaction_timeout"`) {
			return false
		}
	}
	return len(lines) > 0 && strings.Contains(err.Error(), "errors ignored on restore")
}

func (programs programDirectory) runProgram(ctx context.Context, environment []string, name string, arguments ...string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, filepath.Join(string(programs), name), arguments...)
	command.Env, command.Stderr = environment, &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", name, err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return output, nil
}
