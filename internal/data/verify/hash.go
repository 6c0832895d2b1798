package verify

import (
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxHashTerms bounds the depth of the server's expression tree.
const maxHashTerms = 200

const (
	textHashFormat = `hashtextextended((@value@)::text COLLATE "C", @seed@)`
	// The value is the seed, because hashint8extended folds its argument to 32 bits.
	integerHashFormat = "hashint4extended(@seed@, (@value@)::bigint)"
)

// hashFormats has, for common types, a hash of all bits of a value and its column's number
// that needs no text form.
var hashFormats = map[string]string{
	"text":                        textHashFormat,
	"character varying":           textHashFormat,
	"smallint":                    integerHashFormat,
	"integer":                     integerHashFormat,
	"bigint":                      integerHashFormat,
	"boolean":                     "hashint4extended(@seed@, (@value@)::boolean::int)",
	"bytea":                       "hashint4extended(@seed@, hash_array_extended(ARRAY[(@value@)::bytea], 0))",
	"uuid":                        "uuid_hash_extended((@value@)::uuid, @seed@)",
	"timestamp with time zone":    "hashint4extended(@seed@, hash_array_extended(ARRAY[timestamptz_send((@value@)::timestamptz)], 0))",
	"timestamp without time zone": "hashint4extended(@seed@, hash_array_extended(ARRAY[timestamp_send((@value@)::timestamp)], 0))",
}

func formatHash(format, valueSQL string, seed int) string {
	return pg.FormatSQL(format, pg.Operands{"value": valueSQL, "seed": strconv.Itoa(seed)})
}

// getFieldSQL returns a column as a field of a row whose text is hashed. That text is limited to 1 GB,
// and can be twice as long as a value of these types, so their hash stands for them.
func getFieldSQL(side transfer.Side, column tenancy.Column) string {
	if typeName := column.GetBaseType(); typeName == "bytea" || typeName == "text" {
		return formatHash(hashFormats[typeName], side.GetValueSQL(column), 0)
	}
	return side.GetValueSQL(column)
}

// getTextHashSQL is as strong as getRowHashSQL, and takes half as long to plan but longer for each row.
func getTextHashSQL(table *transfer.Table, side transfer.Side) string {
	return formatHash(textHashFormat, "ROW("+transfer.JoinColumns(table.ListComparedColumns(), func(column tenancy.Column) string { return getFieldSQL(side, column) })+")", 0)
}

// getRowHashSQL hashes the combination of the columns' hashes again, so that the sum over
// rows changes if two rows exchange a value.
func getRowHashSQL(table *transfer.Table, side transfer.Side) string {
	var terms, otherValues []string
	for index, column := range table.ListComparedColumns() {
		if format, isKnown := hashFormats[column.GetBaseType()]; isKnown && len(terms) < maxHashTerms {
			terms = append(terms, "coalesce("+formatHash(format, side.GetValueSQL(column), index+1)+", 0)")
		} else {
			otherValues = append(otherValues, getFieldSQL(side, column))
		}
	}
	if len(otherValues) > 0 || len(terms) == 0 {
		terms = append(terms, formatHash(textHashFormat, "ROW("+strings.Join(otherValues, ", ")+")", 0))
	}
	return "hashint4extended(0, " + strings.Join(terms, " # ") + ")"
}
