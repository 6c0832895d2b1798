package pool

import (
	"regexp"
	"slices"
	"strings"
)

// dateConstantPattern matches the start of a constant that is a date.
var dateConstantPattern = regexp.MustCompile(`(?i)'\s*(\d+[-/.]\d+[-/.]\d+|\d{8}\b|today|tomorrow|yesterday|[a-z]{3,9} \d+,? \d{4}|\d+ [a-z]{3,9} \d{4})`)

// dateSettings are those under which the server converts such a constant.
var dateSettings = []string{"timezone", "datestyle"}

// dateState says whether a backend's cached plans can hold dates that were converted under other settings than its current ones.
type dateState struct{ hasChangedSetting bool }

func (s *dateState) recordParameter(name string) {
	s.hasChangedSetting = s.hasChangedSetting || slices.Contains(dateSettings, strings.ToLower(name))
}

// mayHoldStaleDates reports whether a hand-over to settings must discard the plans of the cell's functions.
func (b *Backend) mayHoldStaleDates(code *codeSummary, settings *Settings) bool {
	return code.hasDateConstant && (b.dates.hasChangedSetting ||
		slices.ContainsFunc(dateSettings, func(name string) bool { return b.settings.Values[name] != settings.Values[name] }))
}
