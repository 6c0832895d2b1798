package testcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cellshift/cellshift/internal/local"
)

// Release is the commit of a released version.
type Release string

// The releases, by the format version of their cellshift schema. scripts/build-releases has the same list.
const (
	Format2Release Release = "0e62bd1"
	Format3Release Release = "915fde8"
	Format4Release Release = "54ffe4b"
	Format5Release Release = "b444a288"
)

// releasesVariable names the output directory of scripts/build-releases.
const releasesVariable = "CELLSHIFT_RELEASES"

// WithRelease starts the cluster from release, or skips the test if that is not built.
func WithRelease(t testing.TB, release Release) Option {
	t.Helper()
	directory := os.Getenv(releasesVariable)
	if directory == "" {
		t.Skip(releasesVariable + " is not set")
	}
	return func(options *local.Options) {
		options.Executable = filepath.Join(directory, string(release), "cellshift")
	}
}
