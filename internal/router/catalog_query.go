package router

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// OIDs of PostgreSQL's own objects.
const (
	oidVectorOID           = 30
	regtypeOID             = 2206
	regtypeArrayOID        = 2211
	largeObjectOID         = 2613
	largeObjectMetadataOID = 2995
)

var digitsPattern, typeNumberPattern = regexp.MustCompile(`[0-9]+`), regexp.MustCompile(`[0-9]{10}`)

// catalogQuery describes a statement that reads the system catalogs and writes nothing. The OIDs of types
// are translated in its constants, parameters and results, so that they agree with those of descriptions.
type catalogQuery struct {
	// castColumns is the result of sqlscan.ListCastOIDColumns.
	castColumns []string
}

// findCatalogQuery returns nil unless the statement is a catalog query, or stores or runs one.
func (tr *translator) findCatalogQuery(info *sqlscan.Statement, sql string) *catalogQuery {
	types, readsCatalog := &tr.types, info.Flags.Has(sqlscan.FlagReadsTypes) && !info.Flags.Has(sqlscan.FlagWrites)
	if types.showsCellOIDs || !readsCatalog && len(types.storedQueries) == 0 {
		return nil
	}
	sql = tr.settings.maskText(sql)
	readsCatalog = readsCatalog && sqlscan.ReadsCatalog(sql, tr.settings.parameters.HasBackslashEscapes)
	name, isDefinition := sqlscan.FindStoredQuery(sql)
	if isDefinition {
		delete(types.storedQueries, name)
	}
	if !readsCatalog || info.Kind != sqlscan.KindSelect && !isDefinition {
		return types.storedQueries[name]
	}
	query := &catalogQuery{castColumns: sqlscan.ListCastOIDColumns(sql, tr.settings.parameters.HasBackslashEscapes)}
	if isDefinition {
		const maxStoredQueryCount = 1000
		if types.storedQueries == nil || len(types.storedQueries) == maxStoredQueryCount {
			types.storedQueries = map[sqlscan.StoredQueryName]*catalogQuery{}
		}
		types.storedQueries[name] = query
	}
	return query
}

// detectDump recognizes pg_dump by the settings that precede its catalog queries. It relies on the order of ORDER BY oid, which the numbers of types do not keep.
func (tr *translator) detectDump(sql string) {
	if sql == "SET synchronize_seqscans TO off" {
		searchPath, isAssigned := tr.settings.current.Values["search_path"]
		tr.types.showsCellOIDs = isAssigned && searchPath == ""
	}
}

// hasOIDValues reports whether a result column can hold the OID of a type.
func (q *catalogQuery) hasOIDValues(field wire.Field) bool {
	if field.TableOID >= wire.FirstUserOID || field.TableOID == largeObjectOID || field.TableOID == largeObjectMetadataOID {
		return false
	}
	switch field.TypeOID {
	case pgtype.OIDOID, pgtype.OIDArrayOID, oidVectorOID:
		// In the view pg_locks, these are the key of an advisory lock.
		const firstViewOID = 10000
		return field.TableOID < firstViewOID || string(field.Name) != "classid" && string(field.Name) != "objid"
	case regtypeOID, regtypeArrayOID:
		return true
	case pgtype.Int4OID, pgtype.Int8OID, pgtype.Int4ArrayOID, pgtype.Int8ArrayOID, pgtype.TextOID, pgtype.VarcharOID:
		return field.TableOID == 0 && slices.Contains(q.castColumns, string(field.Name))
	default:
		return false
	}
}

// translateConstants returns one statement with the cell's OIDs. No OID has more digits than a type's number, so spaces keep all offsets valid.
func (tr *translator) translateConstants(sql string) string {
	text := []byte(sql)
	for start, end := range sqlscan.IterateConstants(tr.settings.maskText(sql), tr.settings.parameters.HasBackslashEscapes) {
		replaced := replaceTextOIDs(text[start:end], tr.types.translateForCell)
		copy(text[start:end], slices.Concat(replaced, bytes.Repeat([]byte{' '}, end-start-len(replaced))))
	}
	return string(text)
}

// hasTypeNumbers reports whether the statement can contain a number that translateConstants replaces.
func (c *statement) hasTypeNumbers() bool {
	return c.catalogQuery != nil && typeNumberPattern.MatchString(c.SQL)
}

// translateCatalogQuery returns the text of one statement for the attached cell, and the result of findCatalogQuery.
func (tr *translator) translateCatalogQuery(info *sqlscan.Statement, sql string) (string, *catalogQuery) {
	query := tr.findCatalogQuery(info, sql)
	if query == nil {
		return sql, nil
	}
	return tr.translateConstants(sql), query
}

// translateArguments returns the arguments of a catalog query's Bind with the cell's OIDs.
func (t *typeTranslator) translateArguments(arguments []byte) []byte {
	return replaceArgumentOIDs(arguments, t.translateForCell)
}

// replaceArgumentOIDs returns a copy of the arguments of Bind, with convert applied to each integer.
func replaceArgumentOIDs(arguments []byte, convert func(uint32) uint32) []byte {
	formats, values, resultFormats, ok := wire.SplitArguments(slices.Clone(arguments))
	if !ok {
		return arguments
	}
	for index, value := range values {
		if formats.IsBinary(index) {
			replaceBinaryOIDs(value, convert)
		}
		// A value of type text has its digits in both formats. No binary integer has the length of a type's number.
		if !formats.IsBinary(index) || len(value) > 8 {
			values[index] = replaceTextOIDs(value, convert)
		}
	}
	return append(wire.AppendValues(slices.Clone(formats), values), resultFormats...)
}

// replaceTextOIDs applies convert to an integer or to a list of them, which can be in quotes. It returns any other value unchanged.
func replaceTextOIDs(value []byte, convert func(uint32) uint32) []byte {
	if len(value) == 0 || len(bytes.TrimLeft(value, `0123456789{}[]:=, "'NUL`)) > 0 {
		return value
	}
	return digitsPattern.ReplaceAllFunc(value, func(digits []byte) []byte {
		if oid, err := strconv.ParseUint(string(digits), 10, 32); err == nil {
			if converted := uint64(convert(uint32(oid))); converted != oid {
				return strconv.AppendUint(nil, converted, 10)
			}
		}
		return digits
	})
}

// replaceBinaryOIDs applies convert to an integer of 4 or 8 bytes, or to an array of them, in place.
func replaceBinaryOIDs(value []byte, convert func(uint32) uint32) {
	if len(value) == 4 || len(value) == 8 && binary.BigEndian.Uint32(value) == 0 {
		field := value[len(value)-4:]
		binary.BigEndian.PutUint32(field, convert(binary.BigEndian.Uint32(field)))
	}
	elementType, elements, ok := cutArrayHeader(value)
	ok = ok && slices.Contains([]uint32{pgtype.OIDOID, regtypeOID, pgtype.Int4OID, pgtype.Int8OID}, binary.BigEndian.Uint32(elementType))
	for ok {
		if value, elements, ok = wire.CutValue(elements); len(value) <= 8 {
			replaceBinaryOIDs(value, convert)
		}
	}
}
