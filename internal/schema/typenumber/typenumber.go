// Package typenumber gives a cell's user-defined types the numbers that routers show instead of OIDs.
// A number derives from the name under which its type was created, which the cell records. So it survives a rename, and is equal on all cells and routers.
package typenumber

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
)

const (
	// firstTypeNumber starts the range of type numbers, which ends at 2^31 because some drivers hold an OID in a signed integer.
	firstTypeNumber = 1 << 30

	// CatalogSQL returns the rows for ParseCatalog. It needs pg_catalog as its search_path.
	CatalogSQL = `SELECT types.oid::text, coalesce(first_name || coalesce(' #' || nullif(generation, 0)::text, ''), CASE WHEN typelem = 0 OR typsend <> 'array_send'::regproc THEN cellshift.format_type_name(types.oid) END, ''),
			typtype::text, (typsend = 'array_send'::regproc AND typtype = 'b')::text,
			coalesce(nullif(typbasetype, 0), ranges.rngsubtype, multiranges.rngsubtype, typelem)::text, extract(epoch FROM pg_postmaster_start_time())::text
		FROM pg_type AS types JOIN pg_namespace ON pg_namespace.oid = typnamespace AND types.oid >= 16384 AND NOT starts_with(nspname, 'pg_temp_')
		LEFT JOIN cellshift.type_origin ON type::oid = types.oid
		LEFT JOIN pg_range AS ranges ON ranges.rngtypid = types.oid LEFT JOIN pg_range AS multiranges ON multiranges.rngmultitypid = types.oid`
)

// Number is an OID as clients see it.
type Number uint32

// DeriveNumber maps hash into the range of IsDerived.
func DeriveNumber(hash uint32) Number { return Number(firstTypeNumber + hash%firstTypeNumber) }

// IsDerived reports whether n is in the range of the numbers that derive from names.
func (n Number) IsDerived() bool { return n/firstTypeNumber == 1 }

// Key is a hash that identifies a type on every cell. It covers the type's origin and binary format.
type Key uint64

// Overrides has the numbers that an earlier release has stored for renamed types, which clients have cached. Nothing adds to them.
type Overrides map[Key]Number

// DecodeOverrides converts the map of a protobuf message.
func DecodeOverrides(encoded map[uint64]uint32) Overrides {
	overrides := make(Overrides, len(encoded))
	for key, number := range encoded {
		overrides[Key(key)] = Number(number)
	}
	return overrides
}

// Definition describes a user-defined type.
type Definition struct {
	// Kind is pg_type.typtype.
	Kind    string
	IsArray bool
	// InnerOID is an array's element, a domain's base, a range's subtype, or 0.
	InnerOID uint32

	// name is the qualified one of its origin, and keyText is the result of formatTypeKey.
	name, keyText string
	key           Key
}

// Catalog has the committed user-defined types of a cell, except temporary ones.
type Catalog struct {
	// ServerStart identifies the run of the server, during which an OID keeps its meaning.
	ServerStart string
	Definitions map[uint32]Definition
}

// ParseCatalog reads the result of CatalogSQL.
func ParseCatalog(rows [][]string) Catalog {
	catalog := Catalog{Definitions: make(map[uint32]Definition, len(rows))}
	for _, row := range rows {
		catalog.Definitions[parseOID(row[0])] = Definition{name: row[1], Kind: row[2], IsArray: row[3] == "true", InnerOID: parseOID(row[4])}
		catalog.ServerStart = row[5]
	}
	for oid, definition := range catalog.Definitions {
		definition.keyText = formatTypeKey(catalog.Definitions, oid)
		digest := sha256.Sum256([]byte(definition.keyText))
		definition.key = Key(binary.BigEndian.Uint64(digest[:]))
		catalog.Definitions[oid] = definition
	}
	return catalog
}

// AssignNumbers returns a distinct number for each OID. Clients cache the numbers across upgrades of the routers, so the derivation must not change.
// A type with an override has precedence over a new one with its former name.
func (c Catalog) AssignNumbers(overrides Overrides) map[uint32]Number {
	numbers, isUsed := make(map[uint32]Number, len(c.Definitions)), make(map[Number]bool, len(c.Definitions))
	for _, oid := range slices.SortedFunc(maps.Keys(c.Definitions), func(firstOID, secondOID uint32) int {
		first, second := c.Definitions[firstOID], c.Definitions[secondOID]
		return cmp.Or(cmp.Compare(overrides[second.key], overrides[first.key]), cmp.Compare(first.keyText, second.keyText))
	}) {
		number := c.Definitions[oid].selectNumber(overrides, isUsed)
		numbers[oid], isUsed[number] = number, true
	}
	return numbers
}

func (d Definition) selectNumber(overrides Overrides, isUsed map[Number]bool) Number {
	number := overrides[d.key]
	for digest := sha256.Sum256([]byte(d.keyText)); number == 0 || isUsed[number]; digest = sha256.Sum256(digest[:]) {
		number = DeriveNumber(binary.BigEndian.Uint32(digest[:]))
	}
	return number
}

// formatTypeKey identifies a type on every cell. It includes what decides the binary format, because drivers cache a codec by number.
// It omits the name of an array, which depends on the cell's history. The keys of composite types sort last, so that
// a new table whose hash collides does not take the number of an enum.
func formatTypeKey(definitions map[uint32]Definition, oid uint32) string {
	switch definition, isUserDefined := definitions[oid]; {
	case !isUserDefined:
		return strconv.FormatUint(uint64(oid), 10)
	case definition.IsArray:
		return formatTypeKey(definitions, definition.InnerOID) + "[]"
	case definition.Kind == "c":
		return "~" + definition.name
	default:
		return definition.Kind + " " + definition.name + " " + formatTypeKey(definitions, definition.InnerOID)
	}
}

func parseOID(text string) uint32 {
	oid, _ := strconv.ParseUint(text, 10, 32) // The server prints an oid in decimal.
	return uint32(oid)
}
