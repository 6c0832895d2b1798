package pool

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"net/url"
	"os"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	connectTimeout = 3 * time.Second
	// queryTimeout bounds the router's own queries, which never wait for a lock.
	queryTimeout         = 5 * time.Second
	maxQueryAttemptCount = 10
	// maxBackendMessageSize is the server's own limit.
	maxBackendMessageSize = 1 << 30
)

// dialer detects a host that has disappeared within about 15 s.
var dialer = net.Dialer{
	Timeout:         connectTimeout,
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 3 * time.Second, Count: 3},
}

// endpoint is everything that opening a backend needs.
type endpoint struct {
	host, database string
	user           *auth.User
	tls            TLSOptions
}

// Backend is a server session. Only its current holder may use it.
type Backend struct {
	*wire.Conn
	// Status is the transaction status of the last ReadyForQuery.
	Status byte
	// Parameters are the values that the server has reported.
	Parameters Parameters
	// IsStandby reports that the server was in recovery at the login. Such a backend has not been checked for use after a promotion.
	IsStandby bool
	// Unnamed is the statement that the server's unnamed statement holds, or nil.
	Unnamed *Statement
	// IsProcessChanged means that a client has left state which no reset undoes, so that no other client may get the backend.
	IsProcessChanged bool
	// Notifications are the messages that arrived during Query. The holder forwards and clears them.
	Notifications []byte

	pool                    *Pool
	host                    string
	cancel                  pgproto3.CancelRequest
	generation              uint64
	prepared                map[string]*Prepared
	preparedSize            int
	useCount                uint64
	releasedAt, activatedAt time.Time
	// settings are those that were last assigned or recorded.
	settings    *Settings
	fingerprint fingerprint
	// admissions is nil on a connection that serves no client.
	admissions         *admissionCache
	hasPassedFullCheck bool
	tenantAssignment   tenantAssignment
	sequences          sequenceState
	dates              dateState
	defined            definedSettings
	handOver           handOver
	// mayHaveProcedureLock is false while no client holds the backend.
	mayHaveProcedureLock bool

	// share is that of the tenant whose client holds the backend, or nil.
	share *tenantShare
	// lease is nil if no client needs the backend's state. previousLease is the one that a hand-over is ending.
	lease, previousLease *lease
	needsHandOver        bool
}

func openBackend(ctx context.Context, target endpoint) (*Backend, error) {
	query := url.Values{"sslmode": {target.tls.Mode}, "application_name": {"cellshift-router"}}
	if target.tls.RootCertificateFile != "" {
		query.Set("sslrootcert", target.tls.RootCertificateFile)
	}
	address := url.URL{Scheme: "postgres", User: url.User(target.user.Name), Host: target.host, RawQuery: query.Encode()}
	config, err := pgconn.ParseConfig(address.String())
	if err != nil {
		return nil, fmt.Errorf("configure connection to %s: %w", target.host, err)
	}
	config.Database, config.DialFunc = target.database, dialBackendSocket
	// PGOPTIONS, PGTZ and PGTARGETSESSIONATTRS of the router's environment must not reach its clients.
	config.RuntimeParams, config.ValidateConnect = pg.GetKeepaliveSettings(), nil
	config.RuntimeParams["application_name"] = query.Get("application_name")
	// An unconfirmed server serves such a session's tenant. openCheckedBackend justifies that before a client gets the backend.
	config.RuntimeParams["cellshift.checks_routes"] = "on"
	// The server then ends a statement whose connection the router has closed.
	config.RuntimeParams["client_connection_check_interval"] = "500ms"
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := target.user.OpenConnection(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := conn.SyncConn(ctx); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	hijacked, err := conn.Hijack()
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	backend := &Backend{
		Conn: wire.NewConn(hijacked.Conn, maxBackendMessageSize), Status: hijacked.TxStatus, host: target.host,
		cancel:   pgproto3.CancelRequest{ProcessID: hijacked.PID, SecretKey: hijacked.SecretKey},
		settings: DefaultSettings, prepared: map[string]*Prepared{},
	}
	for name, value := range hijacked.ParameterStatuses {
		backend.setParameter(name, value)
	}
	return backend, nil
}

// dialBackendSocket optimizes the connection below TLS, which wire.NewConn cannot reach.
func dialBackendSocket(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, network, address)
	return wire.OptimizeSocket(conn), err
}

// GetGroup returns the group of the backend's pool.
func (b *Backend) GetGroup() *Group { return b.pool.catalog.group }

// GetProcessID returns that of the server process.
func (b *Backend) GetProcessID() uint32 { return b.cancel.ProcessID }

// CanServe reports whether the backend belongs to server.
func (b *Backend) CanServe(server *Server) bool { return b.pool == server.Pool }

// RecordParameter applies a ParameterStatus message.
func (b *Backend) RecordParameter(message wire.Message) {
	name, rest, _ := wire.CutString(message.GetBody())
	value, _, _ := wire.CutString(rest)
	b.setParameter(string(name), string(value))
}

func (b *Backend) setParameter(name, value string) {
	if name == "in_hot_standby" {
		// A client must see one primary, whichever server runs its statement.
		b.IsStandby, value = b.IsStandby || value == "on", "off"
	}
	b.dates.recordParameter(name)
	b.Parameters.Set(name, value)
}

// Query runs the router's own SQL and returns the text of all its rows. No other response may be outstanding.
// On a busy server, a client's short statement_timeout can cancel any statement, so sql must be safe to repeat.
func (b *Backend) Query(sql string) ([][]string, error) {
	rows, err := b.queryOnce(sql)
	for attemptCount := 1; attemptCount < maxQueryAttemptCount && pg.HasCode(err, pgerrcode.QueryCanceled); attemptCount++ {
		rows, err = b.queryOnce(sql)
	}
	return rows, err
}

func (b *Backend) queryOnce(sql string) ([][]string, error) {
	b.Output, b.Unnamed = wire.AppendText(b.Output, wire.Query, sql), nil
	return b.readUntilReady(nil)
}

// AbortPipeline ends a sequence of extended messages without committing their implicit transaction.
func (b *Backend) AbortPipeline() error {
	// The syntax error aborts the transaction. A server that is already skipping messages ignores it.
	b.Output, b.Unnamed = wire.AppendParse(b.Output, "", "the Cellshift router abandoned a transaction", nil), nil
	if err := b.syncPipeline(); !IsStatementError(err) {
		return err
	}
	return nil
}

func (b *Backend) syncPipeline() error {
	b.Output = wire.AppendMessage(b.Output, wire.Sync)
	_, err := b.readUntilReady(nil)
	return err
}

// startTimeout closes the backend after queryTimeout, unless the result is stopped.
func (b *Backend) startTimeout() *time.Timer {
	return time.AfterFunc(queryTimeout, func() { _ = b.Close() })
}

// readUntilReady also records the signature of described, if that is not nil.
func (b *Backend) readUntilReady(described *Prepared) (rows [][]string, failure error) {
	timeout := b.startTimeout()
	defer timeout.Stop()
	if err := b.Flush(); err != nil {
		return nil, err
	}
	for {
		message, err := b.ReadMessage()
		if err != nil {
			return nil, err
		}
		switch message.GetType() {
		case wire.DataRow:
			rows = append(rows, message.DecodeRow())
		case wire.ParameterDescription, wire.RowDescription, wire.NoData:
			if described != nil {
				described.Signature = described.Signature.Extend(message, b.GetGroup().Types.findNumber)
			}
		case wire.ParameterStatus:
			b.RecordParameter(message)
		case wire.NotificationResponse:
			b.Notifications = append(b.Notifications, message...)
		case wire.ErrorResponse:
			serverError := wire.DecodeError(message)
			failure = serverError
			if wire.IsFatal(serverError) {
				return nil, failure
			}
		case wire.ReadyForQuery:
			b.Status = message[len(message)-1]
			return rows, failure
		}
	}
}

// Cancel asks the server to cancel the running statement, and waits until the server has acted on the request.
func (b *Backend) Cancel(ctx context.Context) error {
	conn, err := dialer.DialContext(ctx, "tcp", b.host)
	if err != nil {
		return fmt.Errorf("send cancel request: %w", err)
	}
	defer func() { _ = conn.Close() }()
	if err := conn.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return err
	}
	if _, err := conn.Write(wire.AppendEncoded(nil, &b.cancel)); err != nil {
		return fmt.Errorf("send cancel request: %w", err)
	}
	// The server's only response is to close the connection.
	if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("wait for cancel request: %w", err)
	}
	return nil
}

// Parameters are the settings that a server reports with ParameterStatus.
type Parameters struct {
	Values map[string]string
	// Hash is equal for equal Values.
	Hash uint64
	// HasBackslashEscapes means that standard_conforming_strings is off.
	HasBackslashEscapes bool
}

var parameterSeed = maphash.MakeSeed()

// Set assigns one value.
func (p *Parameters) Set(name, value string) {
	if p.Values == nil {
		p.Values = map[string]string{}
	}
	if old, ok := p.Values[name]; ok {
		p.Hash ^= maphash.Comparable(parameterSeed, [2]string{name, old})
	}
	if name == "standard_conforming_strings" {
		p.HasBackslashEscapes = value == "off"
	}
	p.Values[name] = value
	p.Hash ^= maphash.Comparable(parameterSeed, [2]string{name, value})
}
