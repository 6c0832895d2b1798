package router

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// Protocol 3.2 differs from 3.0 only in the size of the secret for cancel requests.
	newestMinorVersion = 2
	shortSecretSize    = 4
	longSecretSize     = 32

	cancelRequestCode = 80877102
	tlsRequestCode    = 80877103
	gssRequestCode    = 80877104
)

// handshake is a connection's exchange of messages up to AuthenticationOk. It uses no cell.
type handshake struct {
	router *Router
	client *wire.Conn

	// authenticateClient sets these. They are valid if it succeeds.
	user       *auth.User
	secretSize int
}

// authenticateClient returns the client's startup parameters.
func (h *handshake) authenticateClient() (map[string]string, error) {
	parameters, err := h.readStartupParameters()
	if err != nil {
		return nil, err
	}
	if limit := h.router.config.MaxClientCount; h.router.clientCount.Load() > int64(limit) {
		return nil, newFatalError(pgerrcode.TooManyConnections, "the router has reached its limit of %d client connections", limit)
	}
	return parameters, h.authenticateUser(parameters["user"])
}

// readStartupParameters negotiates encryption and the protocol version. It serves a cancel request, and then returns io.EOF.
func (h *handshake) readStartupParameters() (map[string]string, error) {
	tlsConfig, isEncrypted := h.router.config.ClientTLS, false
	for {
		// Reading no more than the packet keeps plaintext that precedes a TLS handshake out of the session.
		var header [4]byte
		if _, err := io.ReadFull(h.client, header[:]); err != nil {
			return nil, err
		}
		length := binary.BigEndian.Uint32(header[:])
		if length < 8 || length > maxLoginMessageSize {
			return nil, newFatalError(pgerrcode.ProtocolViolation, "invalid length of startup packet: %d", length)
		}
		packet := make([]byte, length-4)
		if _, err := io.ReadFull(h.client, packet); err != nil {
			return nil, err
		}
		switch code := binary.BigEndian.Uint32(packet); {
		case code == cancelRequestCode:
			h.router.cancelKeys.cancelStatement(h.router.ctx, packet[4:])
			return nil, io.EOF
		case code == tlsRequestCode && tlsConfig != nil && !isEncrypted:
			if _, err := h.client.Write([]byte{'S'}); err != nil {
				return nil, err
			}
			h.client.Conn, isEncrypted = tls.Server(h.client.Conn, tlsConfig), true
		case code == tlsRequestCode || code == gssRequestCode:
			if _, err := h.client.Write([]byte{'N'}); err != nil {
				return nil, err
			}
		case code>>16 != 3:
			return nil, newFatalError(pgerrcode.FeatureNotSupported, "unsupported frontend protocol %d.%d: the router supports 3.0 to 3.2", code>>16, code&0xffff)
		case tlsConfig != nil && !isEncrypted:
			return nil, newFatalError(pgerrcode.InvalidAuthorizationSpecification, "the router requires TLS")
		default:
			return h.decodeStartupMessage(code&0xffff, packet[4:])
		}
	}
}

func (h *handshake) decodeStartupMessage(minorVersion uint32, pairs []byte) (map[string]string, error) {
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
	h.secretSize = shortSecretSize
	if minorVersion >= newestMinorVersion {
		h.secretSize = longSecretSize
	}
	if minorVersion > newestMinorVersion || len(extensions) > 0 {
		h.client.Output = wire.AppendEncoded(h.client.Output,
			&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30 | min(minorVersion, newestMinorVersion), UnrecognizedOptions: extensions})
	}
	return parameters, nil
}

func (h *handshake) authenticateUser(userName string) error {
	body, err := h.exchangeLoginMessage(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{auth.Mechanism}})
	if err != nil {
		return err
	}
	mechanism, rest, _ := wire.CutString(body)
	if string(mechanism) != auth.Mechanism || len(rest) < 4 {
		return newFatalError(pgerrcode.ProtocolViolation, "invalid SASL initial response: expected mechanism %s", auth.Mechanism)
	}
	login, err := h.router.config.Users.BeginLogin(userName, string(rest[4:]))
	if err != nil {
		return newFatalError(pgerrcode.ProtocolViolation, "malformed SCRAM message")
	}
	body, err = h.exchangeLoginMessage(&pgproto3.AuthenticationSASLContinue{Data: []byte(login.Challenge)})
	if err != nil {
		return err
	}
	user, signature, err := login.Finish(string(body))
	if err != nil {
		authenticationFailures.Inc()
		return newFatalError(pgerrcode.InvalidPassword, "password authentication failed for user %q", userName)
	}
	h.user = user
	h.client.Output = wire.AppendEncoded(h.client.Output, &pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	h.client.Output = wire.AppendEncoded(h.client.Output, &pgproto3.AuthenticationOk{})
	return h.client.Flush()
}

func (h *handshake) exchangeLoginMessage(request pgproto3.BackendMessage) ([]byte, error) {
	h.client.Output = wire.AppendEncoded(h.client.Output, request)
	if err := h.client.Flush(); err != nil {
		return nil, err
	}
	response, err := h.client.ReadMessage()
	if err != nil {
		return nil, err
	}
	if response.GetType() != wire.Password {
		return nil, newFatalError(pgerrcode.ProtocolViolation, "expected a SASL response, got message type %q", response.GetType())
	}
	return response.GetBody(), nil
}
