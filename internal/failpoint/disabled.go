//go:build !failpoints

package failpoint

import "net/http"

// Reach does nothing in a binary built without the failpoints tag.
func Reach(Name) {}

// RegisterHandlers does nothing in a binary built without the failpoints tag.
func RegisterHandlers(*http.ServeMux) {}
