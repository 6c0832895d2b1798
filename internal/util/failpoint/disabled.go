//go:build !failpoints

package failpoint

import "net/http"

// Reach does nothing in a binary built without the failpoints tag.
func Reach(Name) {}

// IsEnabled is false in a binary built without the failpoints tag.
func IsEnabled(Name) bool { return false }

// RegisterHandlers does nothing in a binary built without the failpoints tag.
func RegisterHandlers(*http.ServeMux) {}
