package tenancy

import (
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// partitionKey is a foreign key that partitions declare themselves, and their root table does not.
type partitionKey struct {
	// ForeignKey is never Validated, because a new partition lacks it.
	ForeignKey
	// leaves has the OIDs of the leaf partitions that have the constraint.
	leaves []uint32
}

func (relation *relation) addPartitionKey(record foreignKeyRecord, referenced *relation) {
	key := ForeignKey{Name: record.Name, Columns: relation.getColumnsByName(record.Columns), Referenced: referenced.Table, ReferencedColumns: referenced.getColumnsByName(record.ReferencedColumns),
		IsUnenforced: record.IsUnenforced}
	index := slices.IndexFunc(relation.partitionKeys, func(other partitionKey) bool {
		return other.Referenced == key.Referenced && slices.Equal(other.Columns, key.Columns) && slices.Equal(other.ReferencedColumns, key.ReferencedColumns)
	})
	if index < 0 {
		index, relation.partitionKeys = len(relation.partitionKeys), append(relation.partitionKeys, partitionKey{ForeignKey: key})
	}
	// One partition that enforces the key can refuse a deletion.
	relation.partitionKeys[index].IsUnenforced = relation.partitionKeys[index].IsUnenforced && record.IsUnenforced
	if slices.Contains(relation.leaves, record.Relation) {
		relation.partitionKeys[index].leaves = sliceutil.AppendDistinct(relation.partitionKeys[index].leaves, record.Relation)
	}
}

func (relation *relation) getColumnsByName(names []string) []Column {
	return sliceutil.Map(names, func(name string) Column {
		column, _ := relation.GetColumn(name)
		return column
	})
}

// listForeignKeys returns the table's foreign keys, and those that all of its partitions have.
func (relation *relation) listForeignKeys() []ForeignKey {
	keys := slices.Clone(relation.ForeignKeys)
	for _, key := range relation.partitionKeys {
		if len(key.leaves) == len(relation.leaves) {
			keys = append(keys, key.ForeignKey)
		}
	}
	return keys
}

// listPartialKeys describes the foreign keys of only some partitions that References does not cover.
// In the other partitions the columns can mean something else, so the tenancy file must say where the reference applies.
func (relation *relation) listPartialKeys(schema *Schema) (contradictions []Contradiction) {
	for _, key := range relation.partitionKeys {
		isCovered := slices.ContainsFunc(relation.References, func(reference *Reference) bool {
			return reference.Parent == key.Referenced && slices.Equal(reference.Columns, key.Columns)
		})
		isBetweenStayingRows := (relation.Kind == KindLocal || relation.Kind == KindReference || relation.Kind == KindGlobal) && key.Referenced.Kind != KindOwned
		if isCovered || isBetweenStayingRows || schema.GetTable(key.Referenced.Name) == nil {
			continue
		}
		reference := &Reference{Child: relation.Table, Parent: key.Referenced, Columns: key.Columns, ParentColumns: key.ReferencedColumns, ForeignKey: &key.ForeignKey}
		contradictions = append(contradictions, Contradiction{
			Description: fmt.Sprintf("%s exists on only some partitions", reference),
			Remedy:      "add under references: `" + reference.FormatEntry() + "`, with a `when` if the other partitions use the columns differently",
		})
	}
	return contradictions
}
