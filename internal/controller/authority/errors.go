package authority

import (
	"errors"
	"fmt"
)

// The classes of errors, for errors.Is.
var (
	// ErrUnavailable means that no quorum answered. A write may still take effect.
	ErrUnavailable = errors.New("the authority has no quorum")
	// ErrNotFound means that a tenant, cell or move does not exist.
	ErrNotFound = errors.New("not found")
	// ErrInvalidArgument means that the request is wrong in every state.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrInvalidState means that the record's state does not permit the transition.
	ErrInvalidState = errors.New("invalid state")
	// ErrSuperseded means that the caller's generation or attempt is no longer current.
	ErrSuperseded = errors.New("superseded")
	// ErrTryLater means that the caller's lease is valid, and the transition may be permitted later.
	ErrTryLater = errors.New("try later")
)

type classifiedError struct {
	error
	class error
}

func (e classifiedError) Unwrap() []error { return []error{e.class, e.error} }

// NewError returns a formatted error that matches class, without class's text.
func NewError(class error, format string, arguments ...any) error {
	return classifiedError{error: fmt.Errorf(format, arguments...), class: class}
}
