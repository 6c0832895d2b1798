package tenancy

import "strings"

// checkTableCase reports a name that no table has, if it differs only in case from that of a table.
func (binder *binder) checkTableCase(name TableName, line int) {
	if binder.catalog.byName[name] != nil {
		return
	}
	for _, relation := range binder.catalog.relations {
		if strings.EqualFold(relation.Name.Quote(), name.Quote()) {
			binder.addError(line, "table %s does not exist: unquoted names fold to lower case, so write '%s'", name, relation.Name)
		}
	}
}
