package router

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// castTypes has the casts that the router can evaluate. One OID stands for all integer types, and one for all string types.
var castTypes = map[string]uint32{
	"text": pgtype.TextOID, "varchar": pgtype.TextOID, "citext": pgtype.TextOID, "name": pgtype.TextOID,
	"smallint": pgtype.Int8OID, "int": pgtype.Int8OID, "integer": pgtype.Int8OID, "bigint": pgtype.Int8OID,
	"int2": pgtype.Int8OID, "int4": pgtype.Int8OID, "int8": pgtype.Int8OID,
	"bool": pgtype.BoolOID, "boolean": pgtype.BoolOID, "uuid": pgtype.UUIDOID,
}

// boundParameters are those of a Bind message. The zero value has none.
type boundParameters struct {
	// types can be shorter than the values, and has 0 for a type that the server infers.
	types     []uint32
	arguments []byte
}

// listParameters returns the values in the arguments of Bind.
func listParameters(arguments []byte) [][]byte {
	_, values, _, _ := wire.SplitArguments(arguments)
	return values
}

// resolveOperand returns the text that the server computes for operand.
func (p boundParameters) resolveOperand(operand sqlscan.Operand) (value string, isKnown bool) {
	value, isKnown = operand.Text, !operand.IsComputed
	if isKnown && operand.Parameter != 0 {
		value, isKnown = p.decodeParameter(operand)
	}
	for index := 0; isKnown && index < len(operand.Casts); index++ {
		value, isKnown = convertText(value, castTypes[operand.Casts[index]])
	}
	return value, isKnown
}

func (p boundParameters) decodeParameter(operand sqlscan.Operand) (value string, isKnown bool) {
	index := operand.Parameter - 1
	formats, values, _, _ := wire.SplitArguments(p.arguments)
	if index >= len(values) || values[index] == nil {
		return "", false
	}
	data, typeOID := values[index], uint32(pgtype.TextOID)
	if index < len(p.types) && p.types[index] != 0 && p.types[index] != pgtype.UnknownOID {
		typeOID = p.types[index]
	} else if len(operand.Casts) > 0 {
		typeOID = castTypes[operand.Casts[0]]
	}
	switch {
	case !formats.IsBinary(index):
	case isIntegerType(typeOID) && len(data) > 0:
		number := int64(int8(data[0]))
		for _, next := range data[1:] {
			number = number<<8 | int64(next)
		}
		return strconv.FormatInt(number, 10), true
	case typeOID == pgtype.UUIDOID && len(data) == 16:
		return pgtype.UUID{Bytes: [16]byte(data), Valid: true}.String(), true
	}
	return convertText(string(data), typeOID)
}

func isIntegerType(typeOID uint32) bool {
	return typeOID == pgtype.Int2OID || typeOID == pgtype.Int4OID || typeOID == pgtype.Int8OID
}

// convertText returns text as the server prints it after a conversion to typeOID.
func convertText(text string, typeOID uint32) (converted string, isKnown bool) {
	switch {
	case isIntegerType(typeOID) || typeOID == pgtype.NumericOID:
		number, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
		return strconv.FormatInt(number, 10), err == nil
	case typeOID == pgtype.UUIDOID:
		var uuid pgtype.UUID
		err := uuid.Scan(text)
		return uuid.String(), err == nil
	case typeOID == pgtype.BoolOID:
		return strconv.FormatBool(sqlscan.IsTrue(text)), true
	default:
		return text, slices.Contains([]uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID}, typeOID)
	}
}
