package tenancy

// EnumType identifies an enum on one cell. Name is its text in generated SQL.
type EnumType struct {
	Name string `json:"name"`
	OID  uint32 `json:"oid"`
}

// GetEnumType returns the column's base type, and whether that is an enum.
func (column Column) GetEnumType() (enumType EnumType, isEnum bool) {
	return EnumType{Name: column.GetBaseType(), OID: column.dataType.base.OID}, column.dataType.getClass() == classEnum
}
