package sqlscan

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// AllSettings is the Argument of RESET ALL.
const AllSettings = "*"

var (
	tenantCommentPattern = regexp.MustCompile(`(?:^|[\s,*])cellshift\.tenant\s*=\s*(?:'((?:[^']|'')*)'|([^\s,'*]*))`)
	// settingAliases maps the first word of SQL's special forms to the setting.
	settingAliases = map[string]string{"time": "timezone", "names": "client_encoding", "authorization": "session_authorization"}
)

// Operand is an argument of a function call.
type Operand struct {
	// Text is the value of a constant.
	Text string
	// Parameter is n for $n, and otherwise 0.
	Parameter int
	// IsComputed means that the argument is neither.
	IsComputed bool
	// Casts are the names of the types to which the value is converted, in order.
	Casts []string
}

// SetConfigCall holds the arguments of a call of set_config that can name the tenant.
type SetConfigCall struct {
	Name, Value, IsLocal Operand
}

// IsTrue reports whether text is a spelling of the boolean true, or its binary form.
func IsTrue(text string) bool {
	switch strings.ToLower(text) {
	case "t", "true", "on", "y", "yes", "1", "\x01":
		return true
	default:
		return false
	}
}

// scanTenantComment finds cellshift.tenant=KEY in the comments before a statement's first token.
func (s *Statement) scanTenantComment(comments string) {
	if !strings.Contains(comments, TenantSetting) {
		return
	}
	if match := tenantCommentPattern.FindStringSubmatch(comments); match != nil {
		s.CommentTenant = strings.ReplaceAll(match[1], "''", "'") + match[2]
		if s.CommentTenant == "" {
			s.Flags |= FlagEmptyTenantComment
		}
	}
}

// readOperand consumes one argument, and the comma or parenthesis after it. It consumes the whole text if the argument has many calls that read their own.
func readOperand(tokens *lexer) Operand {
	// maxDepth bounds the recursion, and maxCallCount the number of enclosing calls that read one token.
	const maxDepth, maxCallCount = 32, 32
	depth := tokens.depth
	isEnd := func(current token) bool {
		return current.kind == tokenEnd || tokens.depth < depth || tokens.depth == depth && current.isSymbol(',')
	}
	var operand Operand
	first := tokens.readToken()
	switch {
	case isEnd(first):
		return Operand{IsComputed: true}
	case depth < maxDepth && (first.isSymbol('(') || first.isWord("cast") && tokens.peekToken().isSymbol('(')):
		if first.isWord("cast") {
			tokens.readToken()
		}
		operand = readOperand(tokens)
		// Only a row has a comma here.
		operand.IsComputed = operand.IsComputed || tokens.depth != depth
	case first.isSymbol('$') && tokens.peekToken().kind == tokenNumber:
		operand.Parameter, _ = strconv.Atoi(tokens.readToken().text) // 0 is rejected below.
		operand.IsComputed = operand.Parameter == 0
	default:
		text, isDecoded := first.decodeValue()
		operand.Text, operand.IsComputed = text, !isDecoded || first.isName() && !first.isAnyWord("true", "false")
	}
	previous, callCount := first, 0
	for current := tokens.readToken(); !isEnd(current); previous, current = current, tokens.readToken() {
		if previous.isName() && (strings.EqualFold(previous.text, "set_config") || strings.EqualFold(previous.text, "current_setting")) {
			if callCount++; callCount > maxCallCount {
				tokens.offset = len(tokens.sql)
				return Operand{IsComputed: true}
			}
		}
		operand.IsComputed = operand.IsComputed || !precedesCastType(current) && (!precedesCastType(previous) || !current.isName())
		if name, _ := current.decodeValue(); current.isName() && !precedesCastType(current) && !operand.IsComputed {
			operand.Casts = append(operand.Casts, name)
		}
	}
	return operand
}

func precedesCastType(current token) bool { return current.isSymbol(':') || current.isWord("as") }

// scanSetConfig inspects the argument list of a call of set_config.
func (s *Statement) scanSetConfig(arguments lexer) {
	if arguments.depth > 0 {
		s.Flags |= FlagConditional
	}
	if !arguments.readToken().isSymbol('(') {
		return
	}
	call := SetConfigCall{Name: readOperand(&arguments)}
	isReset := arguments.peekToken().isWord("null")
	call.Value, call.IsLocal = readOperand(&arguments), readOperand(&arguments)
	call.Name.Text = strings.ToLower(call.Name.Text)
	if !call.Name.IsComputed && (call.Name.Parameter != 0 || call.Name.Text == TenantSetting) {
		s.SetConfigCalls = append(s.SetConfigCalls, call)
	}
	if call.Name.IsComputed {
		s.Flags |= FlagComputesSettingName
	} else {
		s.Flags |= GetAssignmentFlags(call.Name.Text)
	}
	switch {
	case !call.Name.IsComputed && call.Name.Text == TenantSetting:
	case !call.IsLocal.IsComputed && IsTrue(call.IsLocal.Text):
		s.Flags |= FlagLocal
	case call.Name.IsComputed:
		s.Flags |= FlagChangesSettings | FlagHidesSettingName
	default:
		s.addSetting(call.Name.Text)
		if isReset {
			s.ResetSettings = append(s.ResetSettings, call.Name.Text)
		}
	}
}

// scanCurrentSetting inspects the argument list of a call of current_setting.
func (s *Statement) scanCurrentSetting(arguments lexer) {
	if !arguments.readToken().isSymbol('(') {
		return
	}
	if name := readOperand(&arguments); name.isPlainConstant() {
		s.ReadSettings = AppendSettingNames(s.ReadSettings, name.Text)
	} else {
		s.Flags |= FlagReadsComputedSetting
	}
}

// isPlainConstant reports whether the operand is a constant without a dot, or one for which IsPlainSettingName holds.
func (o Operand) isPlainConstant() bool {
	return !o.IsComputed && o.Parameter == 0 && (!strings.Contains(o.Text, ".") || IsPlainSettingName(o.Text))
}

// ListAssignedSettings returns the custom settings that one statement assigns by a constant name, also for its transaction only.
func ListAssignedSettings(sql string, hasBackslashEscapes bool) (names []string) {
	tokens := lexer{sql: sql, hasBackslashEscapes: hasBackslashEscapes}
	if tokens.acceptWord("set") {
		tokens.acceptModifier("local", "session")
		return AppendSettingNames(nil, tokens.readDottedName())
	}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.isWord("set_config") && tokens.readToken().isSymbol('(') {
			if name := readOperand(new(tokens)); !name.IsComputed {
				names = AppendSettingNames(names, name.Text)
			}
		}
	}
	return names
}

// NullableSettings are the application's custom settings that code reads with missing_ok, and so can find to be NULL.
// They omit a read in NULLIF or COALESCE with an empty string, whose result is the same for both values.
type NullableSettings struct {
	Names []string
	// HasUnknownName means that neither a constant nor a parameter gives the name of one, or of a required one.
	HasUnknownName bool
	// RequiredNames are those that it reads without missing_ok, which fails unless the setting exists.
	RequiredNames []string
}

// FindNullableSettings takes the values of the code's parameters, or nil. It also searches string constants, which can be code.
func FindNullableSettings(code string, hasBackslashEscapes bool, parameters [][]byte) (found NullableSettings) {
	found.searchCode(code, hasBackslashEscapes, parameters, 0)
	found.Names, found.RequiredNames = slices.DeleteFunc(found.Names, IsOwnSetting), slices.DeleteFunc(found.RequiredNames, IsOwnSetting)
	return found
}

// IsOwnSetting reports whether name is that of one of Cellshift's settings.
func IsOwnSetting(name string) bool { return strings.HasPrefix(name, "cellshift.") }

func (n *NullableSettings) searchCode(code string, hasBackslashEscapes bool, parameters [][]byte, constantDepth int) {
	for offset := 0; offset < len(code); {
		tokens := lexer{sql: code, offset: offset, hasBackslashEscapes: hasBackslashEscapes}
		var function token
		for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
			if current.isString() && constantDepth < maxConstantDepth && strings.Contains(current.text, "(") {
				text, _ := current.decodeValue()
				n.searchCode(text, false, nil, constantDepth+1)
			}
			if !current.isName() || !tokens.peekToken().isSymbol('(') {
				continue
			}
			if name, _ := current.decodeValue(); name == "current_setting" {
				n.addRead(tokens, function.isAnyWord("nullif", "coalesce"), parameters)
			}
			function = current
		}
		offset = tokens.offset + 1
	}
}

// addRead takes the arguments of one call. isWrapped means that the call follows NULLIF or COALESCE.
func (n *NullableSettings) addRead(arguments lexer, isWrapped bool, parameters [][]byte) {
	depth := arguments.depth
	arguments.readToken()
	name := readOperand(&arguments)
	if name.Parameter > 0 && name.Parameter <= len(parameters) {
		name.Text, name.Parameter = string(parameters[name.Parameter-1]), 0
	}
	isRequired := arguments.depth == depth
	if !isRequired {
		isMissingOK := readOperand(&arguments)
		isRequired = !isMissingOK.IsComputed && isMissingOK.Text == "false"
	}
	if !isRequired && isWrapped && arguments.readToken().isSymbol(',') {
		if other := readOperand(&arguments); !other.IsComputed && other.Parameter == 0 && other.Text == "" {
			return
		}
	}
	switch {
	case !name.isPlainConstant():
		n.HasUnknownName = true
	case isRequired:
		n.RequiredNames = AppendSettingNames(n.RequiredNames, name.Text)
	default:
		n.Names = AppendSettingNames(n.Names, name.Text)
	}
}

// readSettingName consumes the subject of SET or RESET.
func readSettingName(tokens *lexer) string {
	name := tokens.readDottedName()
	if name == "session" {
		name = tokens.readDottedName()
	}
	if alias := settingAliases[name]; alias != "" {
		tokens.acceptWord("zone")
		return alias
	}
	return name
}

func (s *Statement) classifySet(tokens *lexer) {
	s.Kind = KindSetup
	if tokens.acceptModifier("local") {
		s.Flags = FlagLocal
	} else {
		tokens.acceptModifier("session")
	}
	name := readSettingName(tokens)
	switch name {
	case "transaction":
		s.Flags = scanTransactionModes(tokens) & FlagReadOnly
		return
	case "constraints":
		return
	case TenantSetting:
		s.Kind = KindSetTenant
		s.scanTenantValue(tokens)
		return
	}
	s.Flags |= GetAssignmentFlags(name)
	if !s.Flags.Has(FlagLocal) {
		s.addSetting(name)
	}
	value := tokens.readToken()
	if value.isSymbol('=') || value.isWord("to") {
		value = tokens.readToken()
	}
	if value.isWord("default") || name == "timezone" && value.isWord("local") {
		s.Argument = name
	}
}

// FindAssignedSetting returns the name in a session-level SET of one setting to a value, or "" for any other statement.
func FindAssignedSetting(sql string) string {
	tokens := lexer{sql: sql}
	if !tokens.readToken().isWord("set") || tokens.acceptModifier("local") {
		return ""
	}
	tokens.acceptModifier("session")
	name, value := readSettingName(&tokens), tokens.readToken()
	if value.isSymbol('=') || value.isWord("to") {
		value = tokens.readToken()
	} else if name != "timezone" {
		return ""
	}
	if value.isAnyWord("default", "local", "from") {
		return ""
	}
	return name
}

// GetAssignmentFlags returns the effects of an assignment of the setting name that also a local one has: no end of a transaction undoes a seed.
func GetAssignmentFlags(name string) Flags {
	if strings.EqualFold(name, "seed") {
		return FlagChangesProcess | FlagSeedsRandom
	}
	return 0
}

func (s *Statement) addSetting(name string) {
	s.Flags |= FlagChangesSettings
	if strings.Contains(name, ".") {
		s.CustomSettings = append(s.CustomSettings, name)
	}
}

func (s *Statement) scanTenantValue(tokens *lexer) {
	operator, value, sign := tokens.readToken(), tokens.readToken(), ""
	if value.isSymbol('-') && tokens.peekToken().kind == tokenNumber {
		value, sign = tokens.readToken(), "-"
	}
	text, ok := value.decodeValue()
	switch {
	case !ok || !tokens.isAtEnd() || !operator.isSymbol('=') && !operator.isWord("to"):
		s.Flags |= FlagInvalidTenant
	case value.isWord("default"):
		s.Flags |= FlagDefault
	default:
		s.Argument = sign + text
		if number, err := strconv.ParseInt(s.Argument, 10, 64); err == nil && value.kind == tokenNumber {
			s.Argument = strconv.FormatInt(number, 10)
		}
	}
}

func (s *Statement) classifyReset(tokens *lexer) {
	s.Kind, s.Flags = KindSetup, FlagChangesSettings
	switch name := readSettingName(tokens); {
	case name == "all":
		s.Flags, s.Argument = s.Flags|FlagDefault, AllSettings
	case name == TenantSetting && tokens.isAtEnd():
		s.Kind, s.Flags = KindSetTenant, FlagDefault
	default:
		s.Argument = name
	}
}

// IsPlainSettingName reports whether name is that of a custom setting, and valid under every encoding.
func IsPlainSettingName(name string) bool {
	names := AppendSettingNames(nil, name)
	return len(names) == 1 && len(names[0]) == len(name)
}

// AppendSettingNames appends a copy of every part of text that can be the name of a custom setting.
func AppendSettingNames(names []string, text string) []string {
	const maxNameLength = 200
	isSeparator := func(character rune) bool {
		return character >= 0x80 || !isLetter(byte(character)) && !isDigit(byte(character)) && character != '.'
	}
	for field := range strings.FieldsFuncSeq(text, isSeparator) {
		if isLetter(field[0]) && strings.Contains(field[:len(field)-1], ".") && len(field) <= maxNameLength {
			names = append(names, strings.Clone(strings.ToLower(field)))
		}
	}
	return names
}
