package pg

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
)

// Identity is a primary's system identifier and timeline. It changes with each failover.
type Identity string

// GetSystemIdentifier returns the part of identity that a primary shares with its standbys and base backups.
func (identity Identity) GetSystemIdentifier() string {
	systemIdentifier, _, _ := strings.Cut(string(identity), "/")
	return systemIdentifier
}

// IdentitySQL is the expression that yields the server's Identity.
const IdentitySQL = `((pg_control_system()).system_identifier::text || '/' || left(pg_walfile_name(pg_current_wal_lsn()), 8))`

// GetIdentity returns the identity of the server behind querier.
func GetIdentity(ctx context.Context, querier Querier) (Identity, error) {
	var identity Identity
	if err := querier.QueryRow(ctx, `SELECT `+IdentitySQL).Scan(&identity); err != nil {
		return "", fmt.Errorf("read server identity: %w", err)
	}
	return identity, nil
}

// ErrSessionLimit is the error by which a pool's setUp function makes the caller wait for another connection.
var ErrSessionLimit = errors.New("the server has no capacity for another session")

// errNeedsTranscoding discards the connection from which a pool has learned its database's encoding.
var errNeedsTranscoding = errors.New("the database's encoding is not UTF8")

// sessionLimitTimeout bounds the wait of a pool that has no connection, so that its job can report the cause.
const sessionLimitTimeout = 5 * time.Second

// readBufferBytes lets one system call read many of the server's 8 KiB writes.
const readBufferBytes = 128 << 10

// Pool is a connection pool that is bound to one primary: it refuses to follow a failover.
type Pool struct {
	pool *pgxpool.Pool
	// minimumSize and admitConnection are the arguments of LimitGrowth.
	minimumSize     int32
	admitConnection func(context.Context) bool
	// snapshotPingInterval is far below the sessions' idle_in_transaction_session_timeout.
	snapshotPingInterval time.Duration
}

// NewPool returns a pool of up to size connections. setUp, if not nil, runs on each new one.
// adjustments change the connections' configuration.
func NewPool(dsn domain.DSN, identity Identity, size int32, setUp func(context.Context, *pgx.Conn) error, adjustments ...func(*pgx.ConnConfig)) (*Pool, error) {
	config, err := pgxpool.ParseConfig("")
	if err != nil {
		return nil, err
	}
	config.ConnConfig, err = ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	// The server reclaims the sessions, snapshots and locks of a paused or unreachable process.
	config.ConnConfig.RuntimeParams["idle_session_timeout"] = "20s"
	config.ConnConfig.RuntimeParams["idle_in_transaction_session_timeout"] = "5min"
	config.ConnConfig.RuntimeParams["client_connection_check_interval"] = "1s"
	config.ConnConfig.BuildFrontend = func(input io.Reader, output io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(&fragmentingReader{source: bufio.NewReaderSize(input, readBufferBytes)}, output)
	}
	config.ConnConfig.StatementCacheCapacity = 4096 // Some statements exist once per foreign key.
	for _, adjust := range adjustments {
		adjust(config.ConnConfig)
	}
	config.MaxConns, config.MaxConnIdleTime, config.HealthCheckPeriod = size, 10*time.Second, time.Second
	config.ShouldPing = func(ctx context.Context, connection pgxpool.ShouldPingParams) bool {
		return connection.IdleDuration > time.Second && ctx.Value(withoutPingKey{}) == nil
	}
	var encoding atomic.Pointer[Encoding]
	created := &Pool{snapshotPingInterval: 30 * time.Second}
	config.BeforeConnect = func(ctx context.Context, connConfig *pgx.ConnConfig) error {
		// The total includes this connection.
		if created.admitConnection != nil && created.pool.Stat().TotalConns() > created.minimumSize && !created.admitConnection(ctx) {
			return ErrSessionLimit
		}
		if known := encoding.Load(); known != nil {
			enableTranscoding(connConfig, known)
		}
		return nil
	}
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		if needsTranscoding(conn) {
			found, err := readEncoding(ctx, conn)
			encoding.Store(found)
			return cmp.Or(err, errNeedsTranscoding)
		}
		disableBinaryFormats(conn)
		if err := checkIdentity(ctx, conn, identity); err != nil || setUp == nil {
			return err
		}
		return setUp(ctx, conn)
	}
	created.pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return created, err
}

// LimitGrowth makes the pool ask admitConnection before it opens a connection beyond minimumSize. After
// a refusal, the caller waits for another connection. It must be called before the pool's first use.
func (pool *Pool) LimitGrowth(minimumSize int32, admitConnection func(context.Context) bool) {
	pool.minimumSize, pool.admitConnection = minimumSize, admitConnection
}

type withoutPingKey struct{}

// WithoutPing returns a context under which a pool spends no round trip on testing an idle connection.
func WithoutPing(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutPingKey{}, true)
}

// connectionHoldTime exceeds the time in which concurrent goroutines all start to acquire a connection.
const connectionHoldTime = 2 * time.Millisecond

// OpenConnections tries to give the pool at least count connections whose idle time begins now, so that later callers need not wait for a login.
func (pool *Pool) OpenConnections(ctx context.Context, count int) error {
	var group errgroup.Group
	for range count {
		group.Go(func() error { return pool.Use(ctx, func(*pgx.Conn) error { return Sleep(ctx, connectionHoldTime) }) })
	}
	return group.Wait()
}

// GetIdleCount returns the number of open connections that are not in use.
func (pool *Pool) GetIdleCount() int { return int(pool.pool.Stat().IdleConns()) }

// Close waits for the connections in use and closes all of them.
func (pool *Pool) Close() { pool.pool.Close() }

func (pool *Pool) acquireConn(ctx context.Context) (*pgxpool.Conn, error) {
	deadline := time.Now().Add(sessionLimitTimeout)
	for {
		conn, err := pool.pool.Acquire(ctx)
		if errors.Is(err, errNeedsTranscoding) {
			continue
		}
		if !errors.Is(err, ErrSessionLimit) {
			return conn, err
		}
		if statistics := pool.pool.Stat(); statistics.AcquiredConns()+statistics.IdleConns() > 0 {
			deadline = time.Now().Add(sessionLimitTimeout)
		} else if time.Now().After(deadline) {
			return nil, err
		}
		if sleepErr := Sleep(ctx, 20*time.Millisecond); sleepErr != nil {
			return nil, errors.Join(err, sleepErr)
		}
	}
}

// Use runs work on a pooled connection. A connection left in a transaction is discarded.
func (pool *Pool) Use(ctx context.Context, work func(*pgx.Conn) error) error {
	conn, err := pool.acquireConn(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	return work(conn.Conn())
}

// SnapshotID names an exported snapshot. The empty ID stands for a new snapshot.
type SnapshotID string

// GetBeginSQL returns the statements that start a read-only transaction under the snapshot.
func (id SnapshotID) GetBeginSQL() string {
	const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;"
	if id == "" {
		return begin
	}
	return begin + "SET TRANSACTION SNAPSHOT " + QuoteLiteral(id) + ";"
}

// UseSnapshot runs work in a read-only transaction under the snapshot.
func (pool *Pool) UseSnapshot(ctx context.Context, id SnapshotID, work func(*pgx.Conn) error) error {
	return pool.Use(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: id.GetBeginSQL()}, func(pgx.Tx) error { return work(conn) })
	})
}

// Snapshot is an open transaction whose snapshot other sessions can import.
type Snapshot struct {
	ID SnapshotID
	// Visibility is the text of pg_current_snapshot().
	Visibility string
	conn       *pgxpool.Conn
	// connMutex is locked exclusively by a ping, and shared by the owner's calls.
	connMutex sync.RWMutex
	closed    chan struct{}
}

// ExportSnapshot opens a snapshot, in one round trip. The caller must close it.
func (pool *Pool) ExportSnapshot(ctx context.Context) (*Snapshot, error) {
	return pool.ExportSnapshotAfter(ctx, "")
}

// ExportSnapshotAfter is ExportSnapshot with a script, of complete transactions, that runs first in the same round trip.
func (pool *Pool) ExportSnapshotAfter(ctx context.Context, script string) (*Snapshot, error) {
	conn, err := pool.acquireConn(ctx)
	if err != nil {
		return nil, err
	}
	results, err := conn.Conn().PgConn().Exec(ctx, script+SnapshotID("").GetBeginSQL()+"SELECT pg_export_snapshot(), pg_current_snapshot(); SAVEPOINT unlocked").ReadAll()
	if err != nil {
		conn.Release()
		return nil, fmt.Errorf("export snapshot: %w", err)
	}
	row := results[len(results)-2].Rows[0]
	snapshot := &Snapshot{ID: SnapshotID(row[0]), Visibility: string(row[1]), conn: conn, closed: make(chan struct{})}
	go snapshot.keepUntilClosed(pool.snapshotPingInterval)
	return snapshot, nil
}

// UseKeepingLocks is Use without its further round trip. work must not read an application's table.
func (snapshot *Snapshot) UseKeepingLocks(work func(*pgx.Conn) error) error {
	snapshot.connMutex.RLock()
	defer snapshot.connMutex.RUnlock()
	return work(snapshot.conn.Conn())
}

// Use runs work under the snapshot, and releases its locks. Otherwise DDL would wait for the snapshot, and the
// snapshot for the sessions that import it and queue behind that DDL. The server cannot detect such a deadlock.
func (snapshot *Snapshot) Use(ctx context.Context, work func(*pgx.Conn) error) error {
	return snapshot.UseKeepingLocks(func(conn *pgx.Conn) error {
		err := work(conn)
		_, rollbackErr := conn.Exec(ctx, releaseLocksSQL)
		return cmp.Or(err, rollbackErr)
	})
}

// SendBatch is Use for a batch, without a further round trip.
func (snapshot *Snapshot) SendBatch(ctx context.Context, queries *pgx.Batch) error {
	queries.Queue(releaseLocksSQL) // An error releases the locks too.
	return snapshot.UseKeepingLocks(func(conn *pgx.Conn) error { return conn.SendBatch(ctx, queries).Close() })
}

const releaseLocksSQL = "ROLLBACK TO SAVEPOINT unlocked"

// Close ends the transaction, without making the caller wait for the server.
func (snapshot *Snapshot) Close() { close(snapshot.closed) }

// keepUntilClosed pings the session, so that its idle timeout ends the snapshot of a paused process, but not that of a slow round.
func (snapshot *Snapshot) keepUntilClosed(pingInterval time.Duration) {
	for {
		select {
		case <-snapshot.closed:
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			_, _ = snapshot.conn.Exec(ctx, "ROLLBACK") // On failure, Release discards the connection.
			snapshot.conn.Release()
			return
		case <-time.After(pingInterval):
			snapshot.pingIfIdle()
		}
	}
}

func (snapshot *Snapshot) pingIfIdle() {
	if !snapshot.connMutex.TryLock() {
		return
	}
	defer snapshot.connMutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), watchTimeout)
	defer cancel()
	_ = snapshot.conn.Ping(ctx) // The snapshot's next use reports a lost session.
}
