package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set for release builds with -ldflags "-X main.releaseVersion=...".
var releaseVersion string

// getVersion returns the release version, or else the module version that go build derived from git.
func getVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  cellshift version --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result := struct {
				Version   string `json:"version"`
				GoVersion string `json:"go_version"`
				Platform  string `json:"platform"`
			}{getVersion(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
			return printMessage(cmd, result, "cellshift %s (%s, %s)", result.Version, result.GoVersion, result.Platform)
		},
	}
}
