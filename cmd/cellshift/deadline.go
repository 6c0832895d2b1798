package main

import (
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

const deadlineUsage = "when the move should be done, such as 8h or 2030-01-31T06:00:00Z, or none; it sets the copy's rate, and nothing is cancelled"

// deadlineValue is a flag that takes a duration from now, a time, or "none", which it stores as the Unix epoch.
type deadlineValue struct{ target **timestamppb.Timestamp }

func (deadlineValue) Type() string { return "time" }

func (v deadlineValue) String() string {
	if (*v.target).GetSeconds() == 0 {
		return ""
	}
	return (*v.target).AsTime().Format(time.RFC3339)
}

func (v deadlineValue) Set(text string) error {
	if text == "none" {
		*v.target = &timestamppb.Timestamp{}
		return nil
	}
	now := time.Now()
	deadline, err := time.Parse(time.RFC3339, text)
	if duration, durationError := time.ParseDuration(text); durationError == nil {
		deadline, err = now.Add(duration), nil
	}
	if err != nil {
		return errors.New("expected a duration such as 8h, a time such as 2030-01-31T06:00:00Z, or none")
	}
	if !deadline.After(now) {
		return errors.New("expected a time in the future")
	}
	*v.target = timestamppb.New(deadline)
	return nil
}
