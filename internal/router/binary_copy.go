package router

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// binaryCopyHeader precedes the first row, in the same message. The server sets no flag and sends no extension.
const binaryCopyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"

var (
	// copyQueryName is shared by all queries that describe a COPY, so that a backend holds only the last.
	copyQueryName             = pool.NewInternalStatement("the rows of a COPY").Name
	generatedColumnsStatement = pool.NewInternalStatement(`SELECT attname FROM pg_catalog.pg_attribute
		WHERE attrelid OPERATOR(pg_catalog.=) pg_catalog.to_regclass($1) AND attgenerated OPERATOR(pg_catalog.<>) ''`)
)

// binaryCopy describes the rows of the running COPY TO STDOUT. The zero value leaves them unchanged.
type binaryCopy struct {
	generatedColumns []string
	// structures has each column's result of findStructure. It is nil unless one is an array or a record that can contain a user-defined OID.
	structures []pool.Type
}

func (tr *translator) findBinaryCopy(info *sqlscan.Statement, sql string) (sqlscan.BinaryCopy, bool) {
	if info.Kind != sqlscan.KindOther {
		return sqlscan.BinaryCopy{}, false
	}
	return sqlscan.FindBinaryCopy(sql, tr.settings.maskText(sql), tr.settings.parameters.HasBackslashEscapes)
}

// describeBinaryCopy queues the messages that fill round.binaryCopy, if the next statement is such a COPY. The server describes none.
func (tr *translator) describeBinaryCopy(info *sqlscan.Statement, sql string) {
	found, isBinary := tr.findBinaryCopy(info, sql)
	if !isBinary {
		return
	}
	if found.Table != "" {
		tr.sendInternal(generatedColumnsStatement, wire.AppendBinaryArguments(nil, []byte(found.Table)), originCopyDescription)
	}
	tr.sendPrepare(&pool.Statement{Name: copyQueryName, SQL: found.Query}, found.Query, nil, originCopyDescription)
	tr.backend.Output = wire.AppendTargeted(tr.backend.Output, wire.Describe, wire.TargetStatement, copyQueryName)
	tr.expectResponse(wire.Describe, originCopyDescription)
}

// recordResponse handles a response to the messages of describeBinaryCopy.
func (c *binaryCopy) recordResponse(types *typeTranslator, message wire.Message) {
	switch message.GetType() {
	case wire.DataRow:
		name, _, _ := wire.CutValue(message.GetBody()[2:])
		c.generatedColumns = append(c.generatedColumns, string(name))
	case wire.RowDescription:
		for field := range message.IterateFields() {
			if !slices.Contains(c.generatedColumns, string(field.Name)) {
				c.structures = append(c.structures, types.findStructure(field.TypeOID))
			}
		}
		if !slices.ContainsFunc(c.structures, func(structure pool.Type) bool { return structure.IsArray || structure.IsComposite }) {
			c.structures = nil
		}
	}
}

// translateData rewrites the member OIDs in a CopyData message, which has one row.
func (c *binaryCopy) translateData(types *typeTranslator, message wire.Message) {
	row := bytes.TrimPrefix(message.GetBody(), []byte(binaryCopyHeader))
	if c.structures == nil || len(row) < 2 || int(binary.BigEndian.Uint16(row)) != len(c.structures) {
		return
	}
	values := row[2:]
	for _, structure := range c.structures {
		var value []byte
		value, values, _ = wire.CutValue(values)
		types.translateValue(structure, value)
	}
}
