package pg

import "strings"

// HasSamePostmaster reports whether the server has at most recovered from a backend's crash between other and id.
func (id ServerStartID) HasSamePostmaster(other ServerStartID) bool {
	startTime, _, _ := strings.Cut(string(id), "/")
	return strings.HasPrefix(string(other), startTime+"/")
}
