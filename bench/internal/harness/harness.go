// Package harness runs the programs that several benchmarks use, and reads their CPU time.
package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/procfs"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/local/process"
)

var pgbenchResultPattern = regexp.MustCompile(`(?s)transactions actually processed: (\d+).*tps = ([\d.]+)`)

// ExecuteSQL runs sql in a new session.
func ExecuteSQL(ctx context.Context, dsn domain.DSN, sql string) error {
	conn, err := pgconn.Connect(ctx, string(dsn))
	if err != nil {
		return err
	}
	return errors.Join(conn.Exec(ctx, sql).Close(), conn.Close(ctx))
}

// RunCommand returns the output of program. A nil environment is inherited.
func RunCommand(ctx context.Context, environment []string, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = environment
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w\n%s", filepath.Base(program), arguments[0], err, output)
	}
	return string(output), nil
}

// BuildBinary builds the working tree's cellshift in directory, and returns its path.
func BuildBinary(ctx context.Context, directory string) (string, error) {
	path := filepath.Join(directory, "cellshift")
	_, err := RunCommand(ctx, nil, "go", "build", "-o", path, "github.com/cellshift/cellshift/cmd/cellshift")
	return path, err
}

// RunPgbench connects to the first host of dsn with options as PGOPTIONS. rate is per second, and excludes the logins.
func RunPgbench(ctx context.Context, binDirectory string, dsn domain.DSN, options string, arguments ...string) (transactionCount, rate float64, err error) {
	connection, err := pgconn.ParseConfig(string(dsn))
	if err != nil {
		return 0, 0, err
	}
	environment := []string{"PGUSER=" + connection.User, "PGPASSWORD=" + connection.Password, "PGDATABASE=" + connection.Database, "PGSSLMODE=disable", "PGOPTIONS=" + options}
	arguments = append(arguments, "--no-vacuum", "--host="+connection.Host, fmt.Sprint("--port=", connection.Port))
	output, err := RunCommand(ctx, environment, filepath.Join(binDirectory, "pgbench"), arguments...)
	match := pgbenchResultPattern.FindStringSubmatch(output)
	if match == nil {
		return 0, 0, errors.Join(err, errors.New("pgbench printed no transaction count"))
	}
	transactionCount, countErr := strconv.ParseFloat(match[1], 64)
	rate, rateErr := strconv.ParseFloat(match[2], 64)
	return transactionCount, rate, errors.Join(countErr, rateErr)
}

// StartPgBouncer starts PgBouncer in front of the group's primary, as the owner of its files. settings are lines of
// the section [pgbouncer]. Its clients send a plain password, because it derives the SCRAM keys again for each login,
// which would count as query time.
func StartPgBouncer(ctx context.Context, group *postgres.Group, directory string, port int, settings string) (process.Handle, domain.DSN, error) {
	basePath, primary := filepath.Join(directory, "pgbouncer"), group.GetPrimary()
	handle := process.NewHandle(basePath)
	dsn := postgres.FormatDSN(postgres.AppRole, group.AppPassword, local.Database, freeport.FormatAddress(port))
	info, err := os.Stat(primary.GetDataDirectory())
	if err != nil {
		return handle, dsn, err
	}
	owner := info.Sys().(*syscall.Stat_t)
	for path, content := range map[string]string{
		basePath + ".users": fmt.Sprintf("%q %q\n", postgres.AppRole, group.AppPassword),
		basePath + ".ini": fmt.Sprintf("[databases]\n* = host=127.0.0.1 port=%d\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = %d\n"+
			"unix_socket_dir =\nauth_type = plain\nauth_file = %s.users\nmax_client_conn = 10000\n%s\n", primary.Port, port, basePath, settings),
	} {
		if err := errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chown(path, int(owner.Uid), -1)); err != nil {
			return handle, dsn, err
		}
	}
	command := exec.Command("pgbouncer", "--quiet", basePath+".ini")
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	}
	start := func() error { return handle.Start(command, false) }
	return handle, dsn, handle.EnsureReady(ctx, start, func(ctx context.Context) error { return ExecuteSQL(ctx, dsn, "SELECT 1") })
}

// ReadCPUTimes returns the CPU seconds of each process, with its running and ended children.
func ReadCPUTimes(pids ...int) (map[int]float64, error) {
	// A backend's time passes to its parent only when it has exited.
	time.Sleep(200 * time.Millisecond)
	return SampleCPUTimes(pids...)
}

// SampleCPUTimes is ReadCPUTimes for processes whose children keep ending.
func SampleCPUTimes(pids ...int) (map[int]float64, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	children := map[int][]procfs.Proc{}
	for _, current := range processes {
		// An error means that the process has ended.
		if stat, err := current.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], current)
		}
	}
	seconds := map[int]float64{}
	for _, pid := range pids {
		if parent, err := procfs.NewProc(pid); err == nil {
			seconds[pid] = sumCPUTimes(parent, children[pid])
		}
	}
	return seconds, nil
}

// sumCPUTimes reads again if a child has ended meanwhile, because its time could then count twice or not at all.
func sumCPUTimes(parent procfs.Proc, children []procfs.Proc) float64 {
	const ticksPerSecond = 100
	getTotal := func(stat procfs.ProcStat) float64 {
		return stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
	}
	for {
		// A process that has ended yields zeros.
		before, _ := parent.Stat()
		seconds := getTotal(before)
		for _, child := range children {
			stat, _ := child.Stat()
			seconds += getTotal(stat)
		}
		if after, _ := parent.Stat(); after.CUTime+after.CSTime == before.CUTime+before.CSTime {
			return seconds
		}
	}
}
