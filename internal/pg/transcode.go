package pg

import (
	"context"
	"encoding/binary"
	"net"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

const (
	messageHeaderBytes = 5
	// firstUserOID exceeds the OID of every type that pgx has a codec for.
	firstUserOID = 16384
)

// transcodingConn is the socket of a session in a database that is not UTF8. The server converts
// nothing, so COPY data keeps its bytes. Statements, parameters, results and errors pass through
// the Encoding, so any value that a query returns names the same bytes in a later statement.
type transcodingConn struct {
	net.Conn
	encoding       *Encoding
	hasSentStartup bool
	// unsent and undecoded have the start of an incomplete message, and decoded has messages for Read.
	unsent, undecoded, decoded []byte
}

// GetEncoding returns the encoding of a session from Connect or a Pool. It is nil for UTF8.
func GetEncoding(conn *pgx.Conn) *Encoding {
	if socket, isTranscoded := conn.PgConn().Conn().(*transcodingConn); isTranscoded {
		return socket.encoding
	}
	return nil
}

// needsTranscoding is true for a session that must be opened again after enableTranscoding.
func needsTranscoding(conn *pgx.Conn) bool {
	return conn.PgConn().ParameterStatus("server_encoding") != "UTF8" && GetEncoding(conn) == nil
}

// enableTranscoding makes config's sessions use encoding. Each needs disableBinaryFormats.
func enableTranscoding(config *pgx.ConnConfig, encoding *Encoding) {
	config.RuntimeParams["client_encoding"] = noConversion
	config.AfterNetConnect = func(_ context.Context, _ *pgconn.Config, socket net.Conn) (net.Conn, error) {
		return &transcodingConn{Conn: socket, encoding: encoding}, nil
	}
}

// disableBinaryFormats makes every parameter and result of a transcoded session text, since a DataRow does not say which of its values are.
func disableBinaryFormats(conn *pgx.Conn) {
	if GetEncoding(conn) == nil {
		return
	}
	types := conn.TypeMap()
	for oid := range uint32(firstUserOID) {
		if known, isKnown := types.TypeForOID(oid); isKnown && known.Codec.PreferredFormat() == pgtype.BinaryFormatCode {
			types.RegisterType(&pgtype.Type{Name: known.Name, OID: oid, Codec: &pgtype.TextFormatOnlyCodec{Codec: known.Codec}})
		}
	}
}

// convertMessages appends the converted form of each complete message in input to output, and returns the rest of input.
func convertMessages(output, input []byte, convertBody func(messageType byte, body []byte) ([]byte, error)) (converted, remainder []byte, err error) {
	for len(input) >= messageHeaderBytes {
		end := max(messageHeaderBytes, 1+int(binary.BigEndian.Uint32(input[1:])))
		if end > len(input) {
			break
		}
		body, err := convertBody(input[0], input[messageHeaderBytes:end])
		if err != nil {
			return nil, nil, err
		}
		output = binary.BigEndian.AppendUint32(append(output, input[0]), uint32(4+len(body)))
		output, input = append(output, body...), input[end:]
	}
	return output, input, nil
}

func (conn *transcodingConn) Write(data []byte) (int, error) {
	if !conn.hasSentStartup {
		conn.hasSentStartup = true // That message has no type byte.
		return conn.Conn.Write(data)
	}
	converted, remainder, err := convertMessages(nil, slices.Concat(conn.unsent, data), conn.encodeBody)
	if err != nil {
		return 0, err
	}
	conn.unsent = remainder
	if _, err := conn.Conn.Write(converted); err != nil {
		// A count of zero would tell pgx that the server has received nothing.
		return len(data), err
	}
	return len(data), nil
}

func (conn *transcodingConn) Read(buffer []byte) (int, error) {
	for len(conn.decoded) == 0 {
		byteCount, readErr := conn.Conn.Read(buffer)
		var err error
		conn.decoded, conn.undecoded, err = convertMessages(nil, append(conn.undecoded, buffer[:byteCount]...), conn.decodeBody)
		if err != nil {
			return 0, err
		}
		if readErr != nil && len(conn.decoded) == 0 {
			return 0, readErr
		}
	}
	byteCount := copy(buffer, conn.decoded)
	conn.decoded = conn.decoded[byteCount:]
	return byteCount, nil
}

func (conn *transcodingConn) encodeBody(messageType byte, body []byte) ([]byte, error) {
	switch messageType {
	case 'Q':
		return conn.encoding.Encode(body)
	case 'P':
		var message pgproto3.Parse
		if err := message.Decode(body); err != nil {
			return nil, err
		}
		query, err := conn.encoding.Encode([]byte(message.Query))
		if err != nil {
			return nil, err
		}
		message.Query = string(query)
		return getMessageBody(&message)
	case 'B':
		var message pgproto3.Bind
		err := message.Decode(body)
		for index, parameter := range message.Parameters {
			if parameter != nil && err == nil {
				message.Parameters[index], err = conn.encoding.Encode(parameter)
			}
		}
		if err != nil {
			return nil, err
		}
		return getMessageBody(&message)
	}
	return body, nil
}

func (conn *transcodingConn) decodeBody(messageType byte, body []byte) ([]byte, error) {
	switch messageType {
	case 'E', 'N', 'S': // ErrorResponse, NoticeResponse and ParameterStatus consist of strings.
		return conn.encoding.Decode(body), nil
	case 'D':
		var message pgproto3.DataRow
		if err := message.Decode(body); err != nil {
			return nil, err
		}
		for index, value := range message.Values {
			if value != nil {
				message.Values[index] = conn.encoding.Decode(value)
			}
		}
		return getMessageBody(&message)
	}
	return body, nil
}

func getMessageBody(message pgproto3.Message) ([]byte, error) {
	encoded, err := message.Encode(nil)
	if err != nil {
		return nil, err
	}
	return encoded[messageHeaderBytes:], nil
}
