package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	loginTimeout = 15 * time.Second
	// maxLoginMessageSize limits what a client that has not authenticated can make the router buffer.
	maxLoginMessageSize = 10000

	// Protocol 3.2 differs from 3.0 only in the size of the secret for cancel requests.
	newestMinorVersion = 2
	shortSecretSize    = 4
	longSecretSize     = 32

	cancelRequestCode = 80877102
	tlsRequestCode    = 80877103
	gssRequestCode    = 80877104
)

// serveClient runs a connection to its end. When ctx ends, the session ends at its next read.
func (r *Router) serveClient(ctx context.Context, conn net.Conn) {
	clientConnections.Set(float64(r.clientCount.Add(1)))
	s := newSession(ctx, r, conn)
	defer func() {
		// A defect that one client triggers must not end the others' sessions.
		if cause := recover(); cause != nil {
			sessionPanics.Inc()
			slog.Error("session panicked", "cause", cause, "stack", string(debug.Stack()))
			s.takeBuffers()
			s.discardBackend()
			s.endLease()
		}
		r.cancelKeys.removeSession(s)
		s.releaseMemory()
		s.statements.removeAll()
		s.accountStatements()
		_ = s.client.Close()
		clientConnections.Set(float64(r.clientCount.Add(-1)))
	}()
	defer context.AfterFunc(ctx, s.interruptRead)()
	defer context.AfterFunc(r.ctx, func() { _ = conn.Close() })()

	timeout := time.AfterFunc(loginTimeout, func() { _ = conn.Close() })
	parameters, err := s.authenticateClient()
	timeout.Stop()
	if err == nil {
		err = s.startSession(parameters)
	}
	if err == nil {
		err = s.serveRequests()
	}
	if ctx.Err() != nil && isTimeout(err) {
		err = newShutdownError()
	}
	s.endSession(err)
}

// authenticateClient returns the client's startup parameters.
func (s *session) authenticateClient() (map[string]string, error) {
	parameters, err := s.readStartupParameters()
	if err != nil {
		return nil, err
	}
	if limit := s.router.config.MaxClientCount; s.router.clientCount.Load() > int64(limit) {
		return nil, newFatalError(pgerrcode.TooManyConnections, "the router has reached its limit of %d client connections", limit)
	}
	return parameters, s.authenticateUser(parameters["user"])
}

func (s *session) startSession(parameters map[string]string) error {
	s.client.MaxMessageSize = s.router.config.MaxMessageSize
	options, err := parseStartupParameters(parameters)
	if err != nil {
		return err
	}
	s.cell, s.startupSettings = cmp.Or(options.cell, s.router.config.DefaultCell), pool.NewSettings(options.settings)
	s.router.pools.SettingNames.AddSettings(s.startupSettings)
	s.setSettings(s.startupSettings)
	if options.tenantKey != "" {
		var failure *pgconn.PgError
		s.startupTenant, failure = s.findTenant(options.tenantKey)
		if failure != nil {
			return makeFatal(failure)
		}
	}
	s.transaction = newTransaction(s.startupTenant)
	if err := s.runWithRetries(s.reportLoginParameters); err != nil {
		return err
	}
	if s.round.failure != nil {
		return makeFatal(s.round.failure)
	}
	s.client.Output = wire.AppendEncoded(s.client.Output, s.router.cancelKeys.addSession(s))
	s.client.Output = wire.AppendMessage(s.client.Output, wire.ReadyForQuery, wire.StatusIdle)
	return s.client.Flush()
}

// readStartupParameters negotiates encryption and the protocol version. It serves a cancel request, and then returns io.EOF.
func (s *session) readStartupParameters() (map[string]string, error) {
	tlsConfig, isEncrypted := s.router.config.ClientTLS, false
	for {
		// Reading no more than the packet keeps plaintext that precedes a TLS handshake out of the session.
		var header [4]byte
		if _, err := io.ReadFull(s.client, header[:]); err != nil {
			return nil, err
		}
		length := binary.BigEndian.Uint32(header[:])
		if length < 8 || length > maxLoginMessageSize {
			return nil, newFatalError(pgerrcode.ProtocolViolation, "invalid length of startup packet: %d", length)
		}
		packet := make([]byte, length-4)
		if _, err := io.ReadFull(s.client, packet); err != nil {
			return nil, err
		}
		switch code := binary.BigEndian.Uint32(packet); {
		case code == cancelRequestCode:
			s.router.cancelKeys.cancelStatement(s.router.ctx, packet[4:])
			return nil, io.EOF
		case code == tlsRequestCode && tlsConfig != nil && !isEncrypted:
			if _, err := s.client.Write([]byte{'S'}); err != nil {
				return nil, err
			}
			s.client.Conn, isEncrypted = tls.Server(s.client.Conn, tlsConfig), true
		case code == tlsRequestCode || code == gssRequestCode:
			if _, err := s.client.Write([]byte{'N'}); err != nil {
				return nil, err
			}
		case code>>16 != 3:
			return nil, newFatalError(pgerrcode.FeatureNotSupported, "unsupported frontend protocol %d.%d: the router supports 3.0 to 3.2", code>>16, code&0xffff)
		case tlsConfig != nil && !isEncrypted:
			return nil, newFatalError(pgerrcode.InvalidAuthorizationSpecification, "the router requires TLS")
		default:
			return s.decodeStartupMessage(code&0xffff, packet[4:])
		}
	}
}

func (s *session) decodeStartupMessage(minorVersion uint32, pairs []byte) (map[string]string, error) {
	parameters, extensions := map[string]string{}, []string{}
	for len(pairs) > 1 {
		name, rest, _ := wire.CutString(pairs)
		value, rest, ok := wire.CutString(rest)
		if !ok {
			return nil, newFatalError(pgerrcode.ProtocolViolation, "invalid startup packet layout")
		}
		pairs = rest
		if strings.HasPrefix(string(name), "_pq_.") {
			extensions = append(extensions, string(name))
		} else {
			parameters[strings.ToLower(string(name))] = string(value)
		}
	}
	s.cancel.secret = make([]byte, shortSecretSize)
	if minorVersion >= newestMinorVersion {
		s.cancel.secret = make([]byte, longSecretSize)
	}
	if minorVersion > newestMinorVersion || len(extensions) > 0 {
		s.client.Output = wire.AppendEncoded(s.client.Output,
			&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30 | min(minorVersion, newestMinorVersion), UnrecognizedOptions: extensions})
	}
	return parameters, nil
}

func (s *session) authenticateUser(userName string) error {
	body, err := s.exchangeLoginMessage(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{auth.Mechanism}})
	if err != nil {
		return err
	}
	mechanism, rest, _ := wire.CutString(body)
	if string(mechanism) != auth.Mechanism || len(rest) < 4 {
		return newFatalError(pgerrcode.ProtocolViolation, "invalid SASL initial response: expected mechanism %s", auth.Mechanism)
	}
	login, err := s.router.config.Users.BeginLogin(userName, string(rest[4:]))
	if err != nil {
		return newFatalError(pgerrcode.ProtocolViolation, "malformed SCRAM message")
	}
	body, err = s.exchangeLoginMessage(&pgproto3.AuthenticationSASLContinue{Data: []byte(login.Challenge)})
	if err != nil {
		return err
	}
	user, signature, err := login.Finish(string(body))
	if err != nil {
		authenticationFailures.Inc()
		return newFatalError(pgerrcode.InvalidPassword, "password authentication failed for user %q", userName)
	}
	s.user = user
	s.client.Output = wire.AppendEncoded(s.client.Output, &pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	s.client.Output = wire.AppendEncoded(s.client.Output, &pgproto3.AuthenticationOk{})
	return s.client.Flush()
}

func (s *session) exchangeLoginMessage(request pgproto3.BackendMessage) ([]byte, error) {
	s.client.Output = wire.AppendEncoded(s.client.Output, request)
	if err := s.client.Flush(); err != nil {
		return nil, err
	}
	response, err := s.client.ReadMessage()
	if err != nil {
		return nil, err
	}
	if response.GetType() != wire.Password {
		return nil, newFatalError(pgerrcode.ProtocolViolation, "expected a SASL response, got message type %q", response.GetType())
	}
	return response.GetBody(), nil
}

// reportLoginParameters validates the startup settings on a backend, unless an earlier client had the same.
func (s *session) reportLoginParameters() error {
	group, _, err := s.selectGroup()
	if err != nil {
		return err
	}
	group.Catalog.Refresh()
	if parameters, ok := group.FindLoginParameters(s.settings); ok {
		s.reportParameters(parameters)
		return nil
	}
	s.wait.needsSeparateHandOver = true
	if err := s.attachBackend(nil); err != nil {
		return err
	}
	s.group.StoreLoginParameters(s.settings, s.backend.Parameters)
	s.reportParameters(s.backend.Parameters)
	s.backend.Relinquish()
	s.backend = nil
	return nil
}

// endSession tells the client why the session ends, if it can still hear it, and gives up the backend.
func (s *session) endSession(cause error) {
	s.takeBuffers()
	s.abandonBackend()
	s.endLease()
	s.setPinned(false)
	if errors.Is(cause, wire.ErrMessageLength) {
		cause = newFatalError(pgerrcode.ProtocolViolation, "%v", cause)
	}
	if failure, ok := errors.AsType[*pgconn.PgError](cause); ok {
		slog.Debug("session ended", "client", s.client.RemoteAddr(), "error", cause)
		// Buffered responses could claim the success of a statement that is now rolled back.
		s.client.Output = wire.AppendError(nil, makeFatal(failure))
		_ = s.client.SetWriteDeadline(time.Now().Add(time.Second))
		_ = s.client.Flush()
	}
}
