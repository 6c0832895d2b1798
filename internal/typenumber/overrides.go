package typenumber

// Overrides has the numbers that do not derive from their type's key, mainly those of renamed types.
type Overrides map[Key]Number

// DecodeOverrides converts the map of a protobuf message.
func DecodeOverrides(encoded map[uint64]uint32) Overrides {
	overrides := make(Overrides, len(encoded))
	for key, number := range encoded {
		overrides[Key(key)] = Number(number)
	}
	return overrides
}

// FindOverrides returns the additions to overrides with which the types of previous keep their numbers in c, a later catalog of the same cell.
// A key that exists in previous or in otherCells gets none, because clients can have cached its number.
func (c Catalog) FindOverrides(previous Catalog, otherCells []Catalog, overrides Overrides) Overrides {
	if previous.ServerStart != c.ServerStart {
		return nil
	}
	isKnown := map[Key]bool{}
	for _, catalog := range append([]Catalog{previous}, otherCells...) {
		for _, definition := range catalog.Definitions {
			isKnown[definition.key] = true
		}
	}
	var changedOIDs []uint32
	isUsed, isOverride := map[Number]bool{}, map[Number]bool{}
	for oid, definition := range c.Definitions {
		if isKnown[definition.key] {
			isUsed[definition.selectNumber(overrides, nil)], isOverride[overrides[definition.key]] = true, true
		} else {
			changedOIDs = append(changedOIDs, oid)
		}
	}
	additions, previousNumbers := Overrides{}, previous.AssignNumbers(overrides)
	for _, oid := range changedOIDs {
		definition := c.Definitions[oid]
		// Tables are renamed routinely, as by the rotation of partitions, and would exhaust the overrides.
		isRowType := definition.isRowType || c.Definitions[definition.InnerOID].isRowType
		if number, isRenamed := previousNumbers[oid]; isRenamed && !isUsed[number] && !isRowType {
			additions[definition.key] = number
		} else if isOverride[definition.selectNumber(overrides, nil)] {
			// The type has the former name of another.
			additions[definition.key] = definition.selectNumber(overrides, isUsed)
		}
	}
	return additions
}
