package wire

import (
	"encoding/binary"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Text is a string in either representation.
type Text interface{ ~string | ~[]byte }

func appendHeader(output []byte, messageType byte, bodySize int) []byte {
	return binary.BigEndian.AppendUint32(append(output, messageType), uint32(bodySize+4))
}

func appendString[T Text](output []byte, text T) []byte {
	return append(append(output, text...), 0)
}

// AppendMessage appends a message with the given body.
func AppendMessage(output []byte, messageType byte, body ...byte) []byte {
	return append(appendHeader(output, messageType, len(body)), body...)
}

// AppendText appends a message whose body is one string: Query, CopyFail or CommandComplete.
func AppendText[T Text](output []byte, messageType byte, text T) []byte {
	return appendString(appendHeader(output, messageType, len(text)+1), text)
}

// AppendParse appends a Parse message.
func AppendParse(output []byte, name, sql string, parameterTypes []uint32) []byte {
	output = appendHeader(output, Parse, len(name)+len(sql)+4+4*len(parameterTypes))
	output = appendString(appendString(output, name), sql)
	output = binary.BigEndian.AppendUint16(output, uint16(len(parameterTypes)))
	for _, typeOID := range parameterTypes {
		output = binary.BigEndian.AppendUint32(output, typeOID)
	}
	return output
}

// AppendBind appends a Bind message. arguments is its encoded remainder: formats, values and result formats.
func AppendBind[T Text](output []byte, portal T, statement string, arguments []byte) []byte {
	output = appendHeader(output, Bind, len(portal)+len(statement)+2+len(arguments))
	return append(appendString(appendString(output, portal), statement), arguments...)
}

// AppendBinaryArguments appends the remainder of a Bind message with values in binary format.
func AppendBinaryArguments(output []byte, values ...[]byte) []byte {
	output = append(output, 0, 1, 0, 1)
	output = binary.BigEndian.AppendUint16(output, uint16(len(values)))
	for _, value := range values {
		output = append(binary.BigEndian.AppendUint32(output, uint32(len(value))), value...)
	}
	return append(output, 0, 0)
}

// AppendExecute appends an Execute message without a row limit.
func AppendExecute(output []byte, portal string) []byte {
	return append(appendString(appendHeader(output, Execute, len(portal)+5), portal), 0, 0, 0, 0)
}

// AppendTargeted appends a Close or Describe message.
func AppendTargeted(output []byte, messageType, target byte, name string) []byte {
	return appendString(append(appendHeader(output, messageType, len(name)+2), target), name)
}

// AppendEncoded appends a message that is too rare to need its own encoder.
func AppendEncoded(output []byte, message pgproto3.Message) []byte {
	encoded, err := message.Encode(output)
	if err != nil {
		// Only a body above 1 GB fails, and the router originates none.
		return output
	}
	return encoded
}

// AppendError appends an ErrorResponse.
func AppendError(output []byte, failure *pgconn.PgError) []byte {
	return AppendEncoded(output, &pgproto3.ErrorResponse{
		Severity: failure.Severity, SeverityUnlocalized: failure.Severity, Code: failure.Code,
		Message: failure.Message, Detail: failure.Detail, Hint: failure.Hint, ConstraintName: failure.ConstraintName,
		Routine: failure.Routine,
	})
}

// DecodeError decodes an ErrorResponse. Severity is the unlocalized one.
func DecodeError(message Message) *pgconn.PgError {
	var response pgproto3.ErrorResponse
	if err := response.Decode(message.GetBody()); err != nil {
		return &pgconn.PgError{Severity: "FATAL", Code: pgerrcode.ProtocolViolation, Message: "malformed ErrorResponse: " + err.Error()}
	}
	response.Severity = response.SeverityUnlocalized
	return pgconn.ErrorResponseToPgError(&response)
}

// IsFatal reports whether the sender of failure closes the connection.
func IsFatal(failure *pgconn.PgError) bool { return failure.Severity != "ERROR" }
