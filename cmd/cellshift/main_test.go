package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
)

// Package test/cli tests the commands' behavior through the binary.
func TestEveryCommandHasSummaryAndExample(t *testing.T) {
	t.Parallel()
	var checkCommand func(*cobra.Command)
	checkCommand = func(cmd *cobra.Command) {
		if !cmd.Hidden {
			assert.NotEmpty(t, cmd.Short, cmd.CommandPath())
			assert.Contains(t, cmd.Example, cmd.CommandPath())
		}
		for _, child := range cmd.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
}
