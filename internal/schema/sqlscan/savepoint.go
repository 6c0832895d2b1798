package sqlscan

// SavepointCommand says what a statement does to a savepoint.
type SavepointCommand uint8

// Commands on savepoints.
const (
	SavepointNone SavepointCommand = iota
	SavepointCreate
	SavepointRelease
	SavepointRollBack
)

// ParseSavepoint returns the command and the savepoint's name of a statement of KindSetup.
func ParseSavepoint(sql string) (command SavepointCommand, name string) {
	tokens := lexer{sql: sql}
	switch first := tokens.readToken(); {
	case first.isWord("savepoint"):
		command = SavepointCreate
	case first.isWord("release"):
		command = SavepointRelease
	case first.isWord("rollback"):
		command = SavepointRollBack
	default:
		return SavepointNone, ""
	}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		name, _ = current.decodeValue()
	}
	return command, name
}
