package batchfile

import (
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

// ParseTime parses a duration from now, or a time with its UTC offset. The seconds are optional, and a space can replace the T.
func ParseTime(text string) (*timestamppb.Timestamp, error) {
	if duration, err := time.ParseDuration(text); err == nil {
		return timestamppb.New(time.Now().Add(duration)), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04Z0700", "2006-01-02T15:04:05Z07"} {
		if timestamp, err := time.Parse(layout, strings.Replace(strings.ToUpper(text), " ", "T", 1)); err == nil {
			return timestamppb.New(timestamp), nil
		}
	}
	return nil, errors.New("expected a duration such as 8h, or a time with its offset such as 2030-01-31T06:00:00Z or 2030-01-31 07:00+01:00")
}
