package main

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cellshift/cellshift/internal/cli/batchfile"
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
	deadline, err := batchfile.ParseTime(text)
	if err != nil {
		return fmt.Errorf("%w, or none", err)
	}
	if !deadline.AsTime().After(time.Now()) {
		return errors.New("expected a time in the future")
	}
	*v.target = deadline
	return nil
}
