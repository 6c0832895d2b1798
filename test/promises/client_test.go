package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	countersPerTenant = 8
	requestInterval   = 15 * time.Millisecond
)

// A write increments a counter and appends an entry. Nothing makes request_id unique, so a
// write that is applied twice has two entries. The setting app.cell differs by cell.
const schemaSQL = `
	CREATE TABLE organizations (id int PRIMARY KEY);
	CREATE TABLE counters (id int PRIMARY KEY, organization_id int NOT NULL REFERENCES organizations, value bigint NOT NULL DEFAULT 0);
	CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, counter_id int NOT NULL REFERENCES counters, request_id bigint NOT NULL,
		value bigint NOT NULL, cell text NOT NULL DEFAULT current_setting('app.cell'), written_at timestamptz NOT NULL DEFAULT clock_timestamp());
	CREATE INDEX ON entries (counter_id);
	CREATE VIEW counter_states AS
		SELECT id, value, (SELECT count(*) FROM entries WHERE counter_id = counters.id) AS entry_count, pg_is_in_recovery() AS is_standby FROM counters`

const tenancyFile = `root: {table: organizations, key: id}
allowed_differences: ["database: setting app.cell"]
default_columns: [organization_id]
tables:
  entries: {parent: {column: counter_id, table: counters}}
`

const (
	writeSQL = `WITH incremented AS (UPDATE counters SET value = value + 1 WHERE id = $1 RETURNING id, value)
		INSERT INTO entries (counter_id, request_id, value) SELECT id, $2, value FROM incremented RETURNING value`
	readSQL = "SELECT value, entry_count, is_standby FROM counter_states WHERE id = $1"
)

// Counter IDs are tenant*100 + index.
func getTenantID(counterID int) int { return counterID / 100 }

type outcome string

const (
	outcomeAcknowledged outcome = "acknowledged"
	// outcomeRefused means that the client was told, or knows, that nothing was applied.
	outcomeRefused outcome = "refused"
	outcomeUnknown outcome = "unknown"
)

// request is what one client sent and received.
type request struct {
	id                 int64
	counterID          int
	isWrite, isDirect  bool
	startTime, endTime time.Time
	outcome            outcome
	// errorCode is an SQLSTATE, or one of the constants below.
	errorCode, errorMessage string
	value, entryCount       int64
	isFromStandby           bool
}

const (
	errorCodeConnection = "connection"
	errorCodeNoRows     = "no rows"
	errorCodeTimeout    = "timeout"
)

// recorder runs clients and holds their history.
type recorder struct {
	isStopping    atomic.Bool
	clients       sync.WaitGroup
	lastRequestID atomic.Int64

	mutex    sync.Mutex
	requests []request
	// writeCounts has each tenant's acknowledged writes through routers.
	writeCounts map[int]int
}

type client struct {
	dsn      domain.DSN
	tenantID int
	// isDirect clients write to one cell for ever, without a route or a guard.
	isDirect      bool
	writeFraction float64
	random        *rand.Rand
	conn          *pgx.Conn
}

func (r *recorder) startClient(c *client) {
	r.clients.Go(func() {
		for !r.isStopping.Load() {
			r.recordRequest(c.sendRequest(r.lastRequestID.Add(1)))
			time.Sleep(requestInterval)
		}
		if c.conn != nil {
			_ = c.conn.Close(context.Background()) // The history is complete.
		}
	})
}

func (r *recorder) recordRequest(sent request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = append(r.requests, sent)
	if sent.isWrite && !sent.isDirect && sent.outcome == outcomeAcknowledged {
		r.writeCounts[getTenantID(sent.counterID)]++
	}
}

func (r *recorder) getWriteCount(tenantID int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writeCounts[tenantID]
}

func (r *recorder) stopClients() {
	r.isStopping.Store(true)
	r.clients.Wait()
}

// sendRequest sends one request, and never repeats it.
func (c *client) sendRequest(id int64) request {
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
	defer cancel()
	// The first counter gets about half of the requests.
	index := int(float64(countersPerTenant) * c.random.Float64() * c.random.Float64() * c.random.Float64())
	sent := request{id: id, counterID: c.tenantID*100 + index, isWrite: c.random.Float64() < c.writeFraction, isDirect: c.isDirect, startTime: time.Now()}
	isCommitSent, err := c.runTransaction(ctx, &sent)
	sent.endTime, sent.outcome = time.Now(), outcomeAcknowledged
	if err == nil {
		return sent
	}
	sent.outcome, sent.errorMessage = outcomeRefused, err.Error()
	var serverError *pgconn.PgError
	isOutcomeKnown := true
	switch {
	case errors.As(err, &serverError):
		sent.errorCode = serverError.Code
		isOutcomeKnown = serverError.Severity == "ERROR" || serverError.Code == "08006" || serverError.Code == "40001"
	case errors.Is(err, pgx.ErrNoRows):
		sent.errorCode = errorCodeNoRows
	case ctx.Err() != nil:
		sent.errorCode, isOutcomeKnown = errorCodeTimeout, false
	default:
		sent.errorCode, isOutcomeKnown = errorCodeConnection, false
	}
	if isCommitSent && !isOutcomeKnown {
		sent.outcome = outcomeUnknown
	}
	if c.conn != nil && c.conn.PgConn().TxStatus() != 'I' {
		if _, err := c.conn.Exec(ctx, "ROLLBACK"); err != nil {
			_ = c.conn.Close(ctx) // The next request reconnects.
		}
	}
	return sent
}

// runTransaction chooses the protocol, the kind of transaction and its isolation level at random.
func (c *client) runTransaction(ctx context.Context, sent *request) (isCommitSent bool, err error) {
	if c.conn == nil || c.conn.IsClosed() {
		c.conn, err = pgx.Connect(ctx, string(c.dsn))
		if err != nil {
			return false, err
		}
	}
	mode := []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeExec, pgx.QueryExecModeCacheStatement}[c.random.IntN(3)]
	runStatement := func() error {
		if sent.isWrite {
			return c.conn.QueryRow(ctx, writeSQL, mode, sent.counterID, sent.id).Scan(&sent.value)
		}
		return c.conn.QueryRow(ctx, readSQL, mode, sent.counterID).Scan(&sent.value, &sent.entryCount, &sent.isFromStandby)
	}
	if c.random.IntN(2) == 0 {
		return true, runStatement()
	}
	beginSQL := "BEGIN ISOLATION LEVEL " + []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[c.random.IntN(3)]
	if !sent.isWrite {
		beginSQL += " READ ONLY"
	}
	_, err = c.conn.Exec(ctx, beginSQL)
	if err == nil {
		err = runStatement()
	}
	if err != nil {
		return false, err
	}
	tag, err := c.conn.Exec(ctx, "COMMIT")
	if err == nil && tag.String() != "COMMIT" {
		err = &pgconn.PgError{Severity: "ERROR", Code: "25P02", Message: fmt.Sprintf("COMMIT returned %q", tag)}
	}
	return true, err
}
