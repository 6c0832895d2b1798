package pool

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

// dateSettings are those under which the server converts such a constant.
var dateSettings = []string{"timezone", "datestyle"}

// dateState says whether a backend's cached plans can hold dates that were converted under other settings than its current ones.
type dateState struct{ hasChangedSetting bool }

func (s *dateState) recordParameter(name string) {
	s.hasChangedSetting = s.hasChangedSetting || slices.Contains(dateSettings, strings.ToLower(name))
}

// mayHoldStaleDates reports whether a hand-over to settings must discard the plans of the cell's functions.
func (s *sessionState) mayHoldStaleDates(code *cellcode.Summary, settings *Settings) bool {
	return code.HasDateConstant && (s.dates.hasChangedSetting ||
		slices.ContainsFunc(dateSettings, func(name string) bool { return s.settings.Values[name] != settings.Values[name] }))
}
