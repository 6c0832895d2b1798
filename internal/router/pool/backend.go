package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"net"
	"net/url"
	"os"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/routes"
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
	host string
	cell *routes.Cell
	user *auth.User
	// omitsDefaultRole makes the session start in the login's own role.
	omitsDefaultRole bool
	// startupValues are further startup parameters. They override omitsDefaultRole.
	startupValues map[string]string
	// tls overrides the options of cell.
	tls TLSOptions
}

// Backend is a server session in a pool. Only its current holder may use it.
type Backend struct {
	sessionState
	// IsProcessChanged means that a client has left state which no reset undoes, so that no other client may get the backend.
	IsProcessChanged        bool
	generation              uint64
	unchanged               unchangedPeriod
	releasedAt, activatedAt time.Time
	// cachedOwnerships is nil on a connection that serves no client.
	cachedOwnerships   *ownershipCache
	hasPassedFullCheck bool
	admissionLock      admissionLock
	handOver           handOver
	// isHandedOver is false until the backend's first hand-over has succeeded.
	isHandedOver bool
	// hasEarlierSchema means that the schema cellshift lacked the functions of format version 6 at the login.
	hasEarlierSchema bool
	// serverStartTime is in seconds since the epoch.
	serverStartTime string
	// quota is that of the tenant whose client holds the backend, or nil.
	quota    *tenantQuota
	isPinned bool
	// isReserved means that the pool opens another backend rather than hand this one over. isSurplus means that its next release closes it.
	isReserved, isSurplus bool
	needsDelaySample      bool
	// checkedProgress is that of the last checkQueue.
	checkedProgress wire.Progress
}

// sessionState follows what clients leave on a connection, and whose it is.
type sessionState struct {
	connection
	// RestrictedRole is the role of a transaction without a tenant. It is empty unless the login is a guarded role.
	RestrictedRole string
	// loginName is the role that has logged in, and loginIsolation the value of isolationSetting after that.
	loginName, loginIsolation string
	// settings are those that were last assigned or recorded.
	settings         *Settings
	fingerprint      fingerprint
	tenantAssignment tenantAssignment
	sequences        sequenceState
	locks            sessionLocks
	defined          definedSettings
	// procedureReleaseSQL is empty, and mayHaveRestrictedRole is false, while no client holds the backend.
	procedureReleaseSQL   string
	mayHaveRestrictedRole bool
	// lease is nil if no client needs the backend's state. previousLease is the one that a hand-over is ending.
	lease, previousLease *lease
	needsHandOver        bool
}

// connection exchanges the router's own messages with a server, and knows the statements that are prepared there.
type connection struct {
	*wire.Conn
	// Status is the transaction status of the last ReadyForQuery.
	Status byte
	// Parameters are the values that the server has reported.
	Parameters Parameters
	// IsStandby reports that the server was in recovery at the login. Such a backend has not been checked for use after a promotion.
	IsStandby bool
	// Unnamed is the statement that the server's unnamed statement holds, or nil.
	Unnamed *Statement
	// Notifications are the messages that arrived during Query. The holder forwards and clears them.
	Notifications []byte
	pool          *Pool
	host          string
	cancel        pgproto3.CancelRequest
	prepared      map[string]*Prepared
	preparedSize  int
	useCount      uint64
	dates         dateState
}

func openBackend(ctx context.Context, target endpoint) (*Backend, error) {
	query := url.Values{"sslmode": {cmp.Or(target.tls.Mode, target.cell.TLS.Mode, "prefer")}, "application_name": {pg.RouterApplicationName}}
	// With a mode of its own, the router does not need the cell's file.
	if target.tls.Mode == "" {
		target.tls.RootCertificateFile = cmp.Or(target.tls.RootCertificateFile, target.cell.TLS.RootCertificateFile)
	}
	if target.tls.RootCertificateFile != "" {
		query.Set("sslrootcert", target.tls.RootCertificateFile)
	}
	address := url.URL{Scheme: "postgres", User: url.User(target.user.Name), Host: target.host, RawQuery: query.Encode()}
	config, err := pgconn.ParseConfig(address.String())
	if err != nil {
		return nil, fmt.Errorf("configure connection to %s: %w", target.host, err)
	}
	config.Database, config.DialFunc = target.cell.Database, dialBackendSocket
	// PGOPTIONS, PGTZ and PGTARGETSESSIONATTRS of the router's environment must not reach its clients.
	config.RuntimeParams, config.ValidateConnect = pg.GetKeepaliveSettings(), nil
	config.RuntimeParams["application_name"] = query.Get("application_name")
	// An unconfirmed server serves such a session's tenant. openCheckedBackend justifies that before a client gets the backend.
	config.RuntimeParams["cellshift.checks_routes"] = "on"
	config.RuntimeParams[fence.RouterDelaySetting] = "on"
	if target.omitsDefaultRole {
		config.RuntimeParams["role"] = "none"
	}
	maps.Copy(config.RuntimeParams, target.startupValues)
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
	backend := &Backend{sessionState: sessionState{settings: DefaultSettings, loginName: target.user.Name, connection: connection{
		Conn: wire.NewConn(hijacked.Conn, maxBackendMessageSize), Status: hijacked.TxStatus, host: target.host,
		cancel:   pgproto3.CancelRequest{ProcessID: hijacked.PID, SecretKey: hijacked.SecretKey},
		prepared: map[string]*Prepared{},
	}}}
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
func (c *connection) GetGroup() *Group { return c.pool.catalog.group }

// GetProcessID returns that of the server process.
func (c *connection) GetProcessID() uint32 { return c.cancel.ProcessID }

// CanServe reports whether the backend belongs to server.
func (b *Backend) CanServe(server *Server) bool { return b.pool == server.Pool }

// RecordParameter applies a ParameterStatus message.
func (c *connection) RecordParameter(message wire.Message) {
	name, rest, _ := wire.CutString(message.GetBody())
	value, _, _ := wire.CutString(rest)
	c.setParameter(string(name), string(value))
}

func (c *connection) setParameter(name, value string) {
	if name == "in_hot_standby" {
		// A client must see one primary, whichever server runs its statement.
		c.IsStandby, value = c.IsStandby || value == "on", "off"
	}
	c.dates.recordParameter(name)
	c.Parameters.Set(name, value)
}

// Query runs the router's own SQL and returns the text of all its rows. No other response may be outstanding.
// On a busy server, a client's short statement_timeout can cancel any statement, so sql must be safe to repeat.
func (c *connection) Query(sql string) ([][]string, error) {
	rows, err := c.queryOnce(sql)
	for attemptCount := 1; attemptCount < maxQueryAttemptCount && pg.HasCode(err, pgerrcode.QueryCanceled); attemptCount++ {
		rows, err = c.queryOnce(sql)
	}
	return rows, err
}

func (c *connection) queryOnce(sql string) ([][]string, error) {
	if c.Status == wire.StatusIdle {
		// A default of SERIALIZABLE fails on a standby, and with DEFERRABLE waits for other transactions.
		sql = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; " + sql
	}
	c.Output, c.Unnamed = wire.AppendText(c.Output, wire.Query, sql), nil
	return c.readUntilReady(nil)
}

// AbortPipeline ends a sequence of extended messages without committing their implicit transaction.
func (c *connection) AbortPipeline() error {
	// The syntax error aborts the transaction. A server that is already skipping messages ignores it.
	c.Output, c.Unnamed = wire.AppendParse(c.Output, "", "the Cellshift router abandoned a transaction", nil), nil
	if err := c.syncPipeline(); !IsStatementError(err) {
		return err
	}
	return nil
}

func (c *connection) syncPipeline() error {
	c.Output = wire.AppendMessage(c.Output, wire.Sync)
	_, err := c.readUntilReady(nil)
	return err
}

// startTimeout closes the backend after queryTimeout, unless the result is stopped.
func (c *connection) startTimeout() *time.Timer {
	return time.AfterFunc(queryTimeout, func() { _ = c.Close() })
}

// readUntilReady also records the signature of described, if that is not nil.
func (c *connection) readUntilReady(described *Prepared) (rows [][]string, failure error) {
	timeout := c.startTimeout()
	defer timeout.Stop()
	if err := c.Flush(); err != nil {
		return nil, err
	}
	for {
		message, err := c.ReadMessage()
		if err != nil {
			return nil, err
		}
		switch message.GetType() {
		case wire.DataRow:
			rows = append(rows, message.DecodeRow())
		case wire.ParameterDescription, wire.RowDescription, wire.NoData:
			if described != nil {
				described.Signature = described.Signature.Extend(message, c.GetGroup().Types.findNumber)
			}
		case wire.ParameterStatus:
			c.RecordParameter(message)
		case wire.NotificationResponse:
			c.Notifications = append(c.Notifications, message...)
		case wire.ErrorResponse:
			serverError := wire.DecodeError(message)
			failure = serverError
			if wire.IsFatal(serverError) {
				return nil, failure
			}
		case wire.ReadyForQuery:
			c.Status = message[len(message)-1]
			return rows, failure
		}
	}
}

// Cancel asks the server to cancel the running statement, and waits until the server has acted on the request.
func (c *connection) Cancel(ctx context.Context) error {
	conn, err := dialer.DialContext(ctx, "tcp", c.host)
	if err != nil {
		return fmt.Errorf("send cancel request: %w", err)
	}
	defer func() { _ = conn.Close() }()
	if err := conn.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return err
	}
	if _, err := conn.Write(wire.AppendEncoded(nil, &c.cancel)); err != nil {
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
	// ClientEncoding is that entry of Values, which each statement needs.
	ClientEncoding string
}

var parameterSeed = maphash.MakeSeed()

// Clone returns a copy that shares no memory.
func (p *Parameters) Clone() Parameters {
	cloned := *p
	cloned.Values = maps.Clone(p.Values)
	return cloned
}

// Set assigns one value.
func (p *Parameters) Set(name, value string) {
	if p.Values == nil {
		p.Values = map[string]string{}
	}
	if old, ok := p.Values[name]; ok {
		p.Hash ^= maphash.Comparable(parameterSeed, [2]string{name, old})
	}
	switch name {
	case "standard_conforming_strings":
		p.HasBackslashEscapes = value == "off"
	case "client_encoding":
		p.ClientEncoding = value
	}
	p.Values[name] = value
	p.Hash ^= maphash.Comparable(parameterSeed, [2]string{name, value})
}
