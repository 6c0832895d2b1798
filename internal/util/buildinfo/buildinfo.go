// Package buildinfo identifies the release and the commit of this binary.
package buildinfo

import (
	"cmp"
	"runtime/debug"
	"strings"
	"sync"
)

// release is set for release builds with -ldflags "-X github.com/cellshift/cellshift/internal/util/buildinfo.release=...".
var release string

// Build describes the binary.
type Build struct {
	// Release is that of a release build, or else the module version that go build has derived from git, or "(devel)".
	Release string
	// Commit is empty for a build without git.
	Commit string
}

// Get returns the description of this binary.
var Get = sync.OnceValue(func() Build {
	build := Build{Release: release}
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		build.Release = cmp.Or(release, info.Main.Version)
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	build.Release = cmp.Or(build.Release, "(devel)")
	return build
})

// String returns the release, and the start of the commit unless the release has it.
func (b Build) String() string {
	if short := b.Commit[:min(len(b.Commit), 7)]; !strings.Contains(b.Release, short) {
		return b.Release + " " + short
	}
	return b.Release
}
