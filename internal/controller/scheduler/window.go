package scheduler

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // Zones must not depend on the host.
)

var (
	windowPattern = regexp.MustCompile(`^\s*(?:([A-Za-z,-]+)\s+)?(\d\d?:\d\d)-(\d\d?:\d\d)(?:\s+(\S+))?\s*$`)
	dayNames      = []string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}
)

// Window is a weekly period. One that ends at or before its start ends on the next day.
type Window struct {
	// days holds the days on which the window starts, by time.Weekday.
	days                   [7]bool
	startMinute, endMinute int
	location               *time.Location
}

// ParseWindow parses "[DAYS] HH:MM-HH:MM [ZONE]", as in "Mon-Fri,Sun 22:00-04:00 Europe/Berlin".
func ParseWindow(text string) (Window, error) {
	var window Window
	match := windowPattern.FindStringSubmatch(text)
	if match == nil {
		return window, fmt.Errorf(`cutover window %q: expected "[DAYS] HH:MM-HH:MM [ZONE]", as in "Mon-Fri 22:00-04:00 Europe/Berlin"`, text)
	}
	var err error
	window.days, err = parseDays(match[1])
	if err == nil {
		window.startMinute, err = parseMinute(match[2])
	}
	if err == nil {
		window.endMinute, err = parseMinute(match[3])
	}
	if err == nil {
		window.location, err = time.LoadLocation(match[4])
	}
	if err != nil {
		return window, fmt.Errorf("cutover window %q: %w", text, err)
	}
	return window, nil
}

func parseDays(text string) (days [7]bool, err error) {
	if text == "" {
		text = "sun-sat"
	}
	for part := range strings.SplitSeq(strings.ToLower(text), ",") {
		firstName, lastName, isRange := strings.Cut(part, "-")
		if !isRange {
			lastName = firstName
		}
		first, last := slices.Index(dayNames, firstName), slices.Index(dayNames, lastName)
		if first < 0 || last < 0 {
			return days, fmt.Errorf("%q is not a day such as Mon, or a range such as Mon-Fri", part)
		}
		for offset := range (last-first+len(days))%len(days) + 1 {
			days[(first+offset)%len(days)] = true
		}
	}
	return days, nil
}

func parseMinute(text string) (int, error) {
	if text == "24:00" {
		return 24 * 60, nil
	}
	timestamp, err := time.Parse("15:04", text)
	if err != nil {
		return 0, fmt.Errorf("%q is not a time of day", text)
	}
	return getMinute(timestamp), nil
}

func getMinute(timestamp time.Time) int {
	return 60*timestamp.Hour() + timestamp.Minute()
}

// Contains reports whether timestamp is inside the window.
func (w Window) Contains(timestamp time.Time) bool {
	local := timestamp.In(w.location)
	minute, today := getMinute(local), local.Weekday()
	if w.startMinute < w.endMinute {
		return w.days[today] && minute >= w.startMinute && minute < w.endMinute
	}
	return (w.days[today] && minute >= w.startMinute) || (w.days[(today+6)%7] && minute < w.endMinute)
}

// IsWindowOpen reports whether automatic cutovers are allowed now.
func (s *Scheduler) IsWindowOpen() bool { return s.isWindowOpenAt(time.Now()) }

func (s *Scheduler) isWindowOpenAt(timestamp time.Time) bool {
	texts := s.store.Settings.Get().GetCutoverWindows()
	return len(texts) == 0 || slices.ContainsFunc(texts, func(text string) bool {
		cached, isCached := s.windows.Load(text)
		if !isCached {
			window, err := ParseWindow(text)
			if err != nil {
				return false // UpdateSettings refuses such a window.
			}
			cached, _ = s.windows.LoadOrStore(text, window)
		}
		window, _ := cached.(Window)
		return window.Contains(timestamp)
	})
}
