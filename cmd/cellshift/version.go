package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/cellshift/cellshift/internal/util/buildinfo"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  cellshift version --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result := struct {
				Version   string `json:"version"`
				Commit    string `json:"commit"`
				GoVersion string `json:"go_version"`
				Platform  string `json:"platform"`
			}{buildinfo.Get().Release, buildinfo.Get().Commit, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
			return printMessage(cmd, result, "cellshift %s (%s, %s)", buildinfo.Get(), result.GoVersion, result.Platform)
		},
	}
}
