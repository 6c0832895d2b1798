package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/pg"
)

// Roles that exist on every server.
const (
	AdminRole = "postgres"
	AppRole   = "app"
)

const (
	settingsFileName = "cellshift.conf"
	shutdownTimeout  = 30 * time.Second
	connectTimeout   = 10 * time.Second
)

// Settings maps the names of server parameters to their unquoted values.
type Settings map[string]string

// defaultSettings meet the requirements of a cell.
var defaultSettings = Settings{
	"listen_addresses":          freeport.Host,
	"unix_socket_directories":   "",
	"wal_level":                 "logical",
	"max_slot_wal_keep_size":    "8GB",
	"max_replication_slots":     "64",
	"max_wal_senders":           "64",
	"max_prepared_transactions": "32",
	"max_connections":           "400",
	"max_locks_per_transaction": "256",
	"log_line_prefix":           "%m [%p] %a ",
	"log_timezone":              "UTC",
	"timezone":                  "UTC",
}

var settingEscaper = strings.NewReplacer(`'`, `''`, `\`, `\\`, "\n", `\n`)

// Server is one PostgreSQL instance. Its state is on disk, so a copy that is restored
// from JSON in another program controls the same instance.
type Server struct {
	Name string `json:"name"`
	// Directory is an absolute path. It contains the data directory, data.
	Directory     string   `json:"directory"`
	BinDirectory  string   `json:"bin_directory"`
	Port          int      `json:"port"`
	AdminPassword string   `json:"admin_password"`
	Settings      Settings `json:"settings"`
	// Environment has additional NAME=value entries for the server's programs.
	Environment []string `json:"environment,omitempty"`
	// Detached lets the server outlive the program that starts it.
	Detached bool `json:"detached"`
}

// GetProcess returns the handle of the postmaster.
func (s *Server) GetProcess() process.Handle {
	return process.NewHandle(s.Directory)
}

// GetAddress returns the host:port on which the server listens.
func (s *Server) GetAddress() string { return freeport.FormatAddress(s.Port) }

// GetDataDirectory returns the path of PGDATA.
func (s *Server) GetDataDirectory() string { return filepath.Join(s.Directory, "data") }

// GetAdminDSN returns the superuser's URL for database on this server only.
func (s *Server) GetAdminDSN(database string) domain.DSN {
	return FormatDSN(AdminRole, s.AdminPassword, database, s.GetAddress())
}

// FormatDSN returns a URL without TLS. With several addresses it selects the primary.
func FormatDSN(role, password, database string, addresses ...string) domain.DSN {
	dsn := url.URL{
		Scheme:   "postgres",
		User:     url.UserPassword(role, password),
		Host:     strings.Join(addresses, ","),
		Path:     "/" + database,
		RawQuery: "sslmode=disable",
	}
	if len(addresses) > 1 {
		dsn.RawQuery += "&target_session_attrs=primary"
	}
	return domain.DSN(dsn.String())
}

// IsStandby reports whether the data directory is configured as a standby.
func (s *Server) IsStandby() bool {
	_, err := os.Stat(filepath.Join(s.GetDataDirectory(), "standby.signal"))
	return err == nil
}

func (s *Server) hasData() bool {
	_, err := os.Stat(filepath.Join(s.GetDataDirectory(), "global", "pg_control"))
	return err == nil
}

// getTimelineFileName returns a name that sorts in the order of the servers' timelines.
func (s *Server) getTimelineFileName() string {
	entries, _ := os.ReadDir(filepath.Join(s.GetDataDirectory(), "pg_wal")) // No file: the first timeline.
	for _, entry := range slices.Backward(entries) {
		if strings.HasSuffix(entry.Name(), ".history") {
			return entry.Name()
		}
	}
	return ""
}

func (s *Server) createDirectory() error {
	if err := os.MkdirAll(filepath.Dir(s.Directory), 0o755); err != nil {
		return err
	}
	if err := os.MkdirAll(s.Directory, 0o700); err != nil {
		return err
	}
	return setServerOwner(s.Directory)
}

// initializePrimary creates the data directory of a primary.
func (s *Server) initializePrimary(ctx context.Context) error {
	if err := s.createDirectory(); err != nil {
		return err
	}
	if err := s.writeFile("password", s.AdminPassword); err != nil {
		return err
	}
	err := s.runProgram(ctx, "initdb", s.appendSyncOption(
		"--pgdata={directory}/data", "--pwfile={directory}/password", "--username="+AdminRole,
		"--auth=scram-sha-256", "--encoding=UTF8", "--locale=C", "--no-instructions")...)
	if err = errors.Join(err, os.Remove(filepath.Join(s.Directory, "password"))); err != nil {
		return err
	}
	configuration, err := os.ReadFile(filepath.Join(s.GetDataDirectory(), "postgresql.conf"))
	if err != nil {
		return err
	}
	return s.writeFile("data/postgresql.conf", fmt.Sprintf("%s\ninclude '%s'\n", configuration, settingsFileName))
}

// clonePrimary replaces the data directory with a base backup of primary, configured as a standby.
func (s *Server) clonePrimary(ctx context.Context, primary *Server) error {
	if err := s.Crash(ctx); err != nil {
		return err
	}
	// An interrupted backup must not be mistaken for a primary, so it has another name.
	backupDirectory := filepath.Join(s.Directory, "backup")
	if err := errors.Join(s.createDirectory(), os.RemoveAll(backupDirectory), os.RemoveAll(s.GetDataDirectory())); err != nil {
		return err
	}
	err := s.runProgram(ctx, "pg_basebackup", s.appendSyncOption(
		"--pgdata={directory}/backup", "--host="+freeport.Host, "--port="+strconv.Itoa(primary.Port),
		"--username="+AdminRole, "--no-password", "--checkpoint=fast", "--no-manifest")...)
	if err != nil {
		return err
	}
	if err := s.writeFile("backup/standby.signal", ""); err != nil {
		return err
	}
	return os.Rename(backupDirectory, s.GetDataDirectory())
}

func (s *Server) appendSyncOption(arguments ...string) []string {
	if s.Settings["fsync"] == "off" {
		return append(arguments, "--no-sync")
	}
	return arguments
}

// Start starts the server with its current Settings unless it is running, and waits
// until it accepts connections.
func (s *Server) Start(ctx context.Context) error {
	checkReady := func(ctx context.Context) error { return s.executeSQL(ctx, "SELECT") }
	if err := s.GetProcess().EnsureReady(ctx, s.startPostmaster, checkReady); err != nil {
		return fmt.Errorf("start %s: %w", s.Name, err)
	}
	return nil
}

func (s *Server) startPostmaster() error {
	settings := maps.Clone(defaultSettings)
	settings["port"], settings["cluster_name"] = strconv.Itoa(s.Port), s.Name
	maps.Copy(settings, s.Settings)
	var content strings.Builder
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&content, "%s = '%s'\n", name, settingEscaper.Replace(settings[name]))
	}
	if err := s.writeFile("data/"+settingsFileName, content.String()); err != nil {
		return err
	}
	// No process of this server is alive, but PostgreSQL would take a zombie for one.
	if err := os.RemoveAll(filepath.Join(s.GetDataDirectory(), "postmaster.pid")); err != nil {
		return err
	}
	return s.withCommand(context.Background(), "postgres", []string{"-D", "{directory}/data"}, func(command *exec.Cmd) error {
		return s.GetProcess().Start(command, s.Detached)
	})
}

// Stop performs a fast shutdown. It does nothing if the server is not running.
func (s *Server) Stop(ctx context.Context) error {
	return s.GetProcess().Stop(ctx, syscall.SIGINT, shutdownTimeout)
}

// Crash performs an immediate shutdown, so the next start runs crash recovery.
func (s *Server) Crash(ctx context.Context) error {
	return s.GetProcess().Stop(ctx, syscall.SIGQUIT, shutdownTimeout)
}

// Suspend sends SIGSTOP to every process of the server.
func (s *Server) Suspend() error { return s.GetProcess().SignalTree(syscall.SIGSTOP) }

// Resume sends SIGCONT to every process of the server.
func (s *Server) Resume() error { return s.GetProcess().SignalTree(syscall.SIGCONT) }

// executeSQL runs sql as the superuser and scans its result row, if any, into destinations.
func (s *Server) executeSQL(ctx context.Context, sql string, destinations ...any) error {
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := pgx.Connect(connectCtx, string(s.GetAdminDSN("postgres"))+"&target_session_attrs=any")
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	if len(destinations) > 0 {
		return conn.QueryRow(ctx, sql).Scan(destinations...)
	}
	_, err = conn.Exec(ctx, sql)
	return err
}
