package fence

import (
	"context"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// formatVersion identifies the tables of the cellshift schema.
	formatVersion = 6

	// A DDL statement that waits for a lock delays every later statement on its table,
	// so it gives up quickly and tries again.
	ddlLockTimeout  = 50 * time.Millisecond
	ddlRetryTimeout = time.Minute
	maxDDLBackoff   = time.Second

	// installationLockSQL serializes the transactions of concurrent installations.
	installationLockSQL = "SELECT pg_advisory_xact_lock(hashtextextended('cellshift installation', 4))"

	// skipEventTriggersSQL follows SELECT or PERFORM, and has a row if it has disabled the application's event triggers for the
	// transaction. They would run in another role and without their search_path. The setting discards every cached plan.
	skipEventTriggersSQL = `set_config('session_replication_role', 'replica', true)
		WHERE current_setting('session_replication_role') = 'origin' AND has_parameter_privilege('session_replication_role', 'SET')
			AND EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled = 'O' AND NOT starts_with(evtname, 'cellshift_'))`
)

//go:embed sql
var sqlFiles embed.FS

// getRuntimeSQL and getRuntimeDigest are lazy, because every router would allocate 5 MB for them at its start.
var (
	getRuntimeSQL    = sync.OnceValue(readRuntimeSQL)
	getRuntimeDigest = sync.OnceValue(func() string { return getDigest(getRuntimeSQL()) })
)

// readRuntimeSQL returns the idempotent migrations to format versions 3 to 6, and then the functions and views, which a new release replaces.
func readRuntimeSQL() string {
	return readSQLDirectory("version_3") + readSQLDirectory("version_4") + readSQLDirectory("version_5") + readSQLDirectory("version_6") + FormatEventTriggerSQL("cellshift") + readSQL(
		"locks",
		"refusal_code",
		"state",
		"confirmed_server",
		"guarded_roles",
		"filter",
		"fenced_rows",
		"open_migration",
		"unguarded_writes",
		"hidden_rows",
		"guard",
		"edges",
		"export_generation",
		"owner_cache",
		"transitions",
		"write_delay",
		"seal_transactions",
		"tenant_sequences",
		"void",
		"cell_identity",
		"drain",
		"router_waits",
		"ledger",
		"waits",
		"assignments",
		"row_creators",
		"admission",
		"admission_lock",
		"old_ids",
		"sign_ups",
		"old_snapshots",
		"values",
		"earlier",
		"claims",
		"exported_rows",
		"key_zones",
		"cascaded_parents",
		"binding",
		"generated",
		"general_path",
		"boundary",
		"deleted_parents",
		"shortcut",
		"trigger_function",
		"triggers",
		"new_tables",
		"replaced_columns",
		"column_names",
		"migrations",
		"type_origins",
		"restore",
		"readers",
		"direct_reads",
		"owner_commands",
		"global",
		"global_scope",
	) + formatFeatureUpgrades() + readSQL("privileges")
}

// FormatEventTriggerSQL returns the script that defines handle_ddl and replace_event_triggers in schema, which is a plain identifier.
func FormatEventTriggerSQL(schema string) string {
	script := strings.ReplaceAll(readSQL("privilege_checks", "event_triggers"), "@untrusted_code@", readSQL("untrusted_code"))
	return strings.ReplaceAll(script, "@schema@", schema)
}

// readSQLDirectory returns the files of directory in the order of their names.
func readSQLDirectory(directory string) string {
	entries, err := sqlFiles.ReadDir("sql/" + directory)
	if err != nil {
		panic(err) // The files are compiled in.
	}
	return readSQL(sliceutil.Map(entries, func(entry fs.DirEntry) string {
		return directory + "/" + strings.TrimSuffix(entry.Name(), ".sql")
	})...)
}

func readSQL(names ...string) string {
	var script strings.Builder
	for _, name := range names {
		content, err := sqlFiles.ReadFile("sql/" + name + ".sql")
		if err != nil {
			panic(err) // The files are compiled in.
		}
		script.Write(content)
	}
	return strings.ReplaceAll(script.String(), "@skip_event_triggers@", skipEventTriggersSQL)
}

func getDigest(parts ...string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(strings.Join(parts, "\x00"))))
}

func hasSchema(ctx context.Context, querier pg.Querier) (exists bool, err error) {
	err = querier.QueryRow(ctx, "SELECT to_regclass('cellshift.installation') IS NOT NULL").Scan(&exists)
	return exists, err
}

// checkRuntime returns ErrNotInstalled unless the schema has this release's functions.
func checkRuntime(ctx context.Context, querier pg.Querier) error {
	exists, err := hasSchema(ctx, querier)
	if err != nil {
		return fmt.Errorf("find schema cellshift: %w", err)
	}
	if !exists {
		return fmt.Errorf("%w: schema cellshift does not exist", ErrNotInstalled)
	}
	var version int
	var isCurrent bool
	err = querier.QueryRow(ctx, `SELECT format_version, runtime_digest = $1 AND EXISTS (SELECT FROM pg_publication WHERE pubname = $2)
		FROM cellshift.installation`, getRuntimeDigest(), Publication).Scan(&version, &isCurrent)
	switch {
	case errors.Is(err, pgx.ErrNoRows): // The database was restored from a dump without data.
		return fmt.Errorf("%w: table cellshift.installation is empty", ErrNotInstalled)
	case err != nil:
		return fmt.Errorf("read cellshift.installation: %w", err)
	case version > formatVersion:
		return fmt.Errorf("schema cellshift has format version %d, and this release supports versions up to %d", version, formatVersion)
	case !isCurrent:
		return fmt.Errorf("%w: the publication is missing, or the functions are from another release", ErrNotInstalled)
	}
	return nil
}

// installRuntime creates or migrates the schema and replaces its functions, unless they are current.
func installRuntime(ctx context.Context, conn *pgx.Conn) error {
	if err := checkRuntime(ctx, conn); err == nil {
		return enableOwnershipCache(ctx, conn)
	} else if !errors.Is(err, ErrNotInstalled) {
		return err
	}
	block := fmt.Sprintf(readSQL("install"), pg.QuoteLiteral(readSQL("tables", "mover")), pg.QuoteLiteral(getRuntimeSQL()),
		formatVersion, pg.QuoteLiteral(getRuntimeDigest()), pg.QuoteLiteral(Publication))
	// The second script also waits for the readers of tables that do not change, so the attempts alternate.
	sql := "DO " + pg.QuoteLiteral(block)
	if err := executeAlternatingDDL(ctx, conn, []string{sql, readSQL("upgrade_locks") + sql}, nil); err != nil {
		return fmt.Errorf("create schema cellshift: %w", err)
	}
	return enableOwnershipCache(ctx, conn)
}

// ExecuteDDL runs sql in one transaction with a short lock timeout, and retries while a lock is
// unavailable. The commit is asynchronous; flushLog makes a series of them durable. If sql locks the
// application's tables, relations has their OIDs, and their autovacuum is cancelled.
func ExecuteDDL(ctx context.Context, conn *pgx.Conn, sql string, relations ...uint32) error {
	return executeAlternatingDDL(ctx, conn, []string{sql}, relations)
}

// executeAlternatingDDL is ExecuteDDL with the next of scripts in each attempt.
func executeAlternatingDDL(ctx context.Context, conn *pgx.Conn, scripts []string, relations []uint32) error {
	prefix := fmt.Sprintf("SET LOCAL synchronous_commit = off; SET LOCAL search_path = pg_catalog, pg_temp; SELECT %s; %s; SET LOCAL lock_timeout = %d; ",
		skipEventTriggersSQL, installationLockSQL, ddlLockTimeout.Milliseconds())
	deadline := time.Now().Add(ddlRetryTimeout)
	for retryIndex := 0; ; retryIndex++ {
		autovacuumLock, err := formatAutovacuumLock(ctx, conn, relations)
		if err == nil {
			err = executeSQL(ctx, conn, autovacuumLock+prefix+scripts[retryIndex%len(scripts)])
		}
		if !pg.HasCode(err, pgerrcode.LockNotAvailable, pgerrcode.DeadlockDetected) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("another transaction, or an autovacuum against wraparound, has held a conflicting lock for %v: %w", ddlRetryTimeout, err)
		}
		delay := backoff.GetDelay(ddlLockTimeout, maxDDLBackoff, retryIndex)
		if sleepError := pg.Sleep(ctx, delay/2+rand.N(delay)); sleepError != nil {
			return errors.Join(sleepError, err)
		}
	}
}

// flushLog makes every earlier commit durable.
func flushLog(ctx context.Context, conn *pgx.Conn) error {
	if err := executeSQL(ctx, conn, pg.FlushLogSQL); err != nil {
		return fmt.Errorf("flush the log: %w", err)
	}
	return nil
}
