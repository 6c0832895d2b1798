package tenancy

import "fmt"

// refuseSynchronized reports each rule with `synchronized: true`, which only a stored file can have.
func (config *Config) refuseSynchronized() error {
	var mistakes errorList
	for name, rule := range config.tables {
		if rule.sharing == SharingSynchronized {
			mistakes.addError(rule.line, "`global` has replaced synchronized: write `%s: global`, also for its children, and name their cell in `global_home: CELL`; "+
				"use `reference` only if the application writes every row to every cell", FormatScalar(name.String()))
		}
	}
	return mistakes.joinErrors()
}

// listSynchronizedTables blocks the cutovers under a stored file with such tables: a change of one of their rows reaches only one cell.
func (schema *Schema) listSynchronizedTables() (questions []OpenQuestion) {
	for _, table := range schema.Tables {
		if table.Sharing == SharingSynchronized {
			questions = append(questions, OpenQuestion{
				Description: fmt.Sprintf("the tenancy file declares table %s synchronized, which `global` has replaced", table.Name),
				Remedy:      table.FormatGlobalRemedy(),
			})
		}
	}
	return questions
}
