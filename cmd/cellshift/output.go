package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
)

const jsonFlag = "json"

// usageError makes the process exit with status 2.
type usageError struct{ error }

// newUsageError reports an invalid argument or flag value that cobra cannot detect.
func newUsageError(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}

// newGroupCommand returns a command that only holds subcommands. A missing or unknown
// subcommand is a usage error, which cobra alone would answer with exit status 0.
func newGroupCommand(name, summary, example string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		Example:                    example,
		Args:                       cobra.ArbitraryArgs,
		SuggestionsMinimumDistance: 2,
		// The flags belong to the misspelled subcommand, which is the error to report.
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				fmt.Fprintln(cmd.ErrOrStderr(), cmd.UsageString())
				return newUsageError("%q needs a command", cmd.CommandPath())
			}
			if suggestions := cmd.SuggestionsFor(args[0]); len(suggestions) > 0 {
				return newUsageError("unknown command %q for %q; did you mean %s?",
					args[0], cmd.CommandPath(), strings.Join(suggestions, " or "))
			}
			return newUsageError("unknown command %q for %q", args[0], cmd.CommandPath())
		},
	}
	group.AddCommand(subcommands...)
	return group
}

// requireFlags makes a missing flag a usage error. It panics if cmd does not define a flag.
func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// isJSONOutput reports whether the global --json flag is set.
func isJSONOutput(cmd *cobra.Command) bool {
	enabled, err := cmd.Flags().GetBool(jsonFlag)
	return err == nil && enabled
}

// printResult writes result to standard output as JSON with --json, and otherwise calls printText.
func printResult[T any](cmd *cobra.Command, result T, printText func(io.Writer)) error {
	if !isJSONOutput(cmd) {
		printText(cmd.OutOrStdout())
		return nil
	}
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(result); err != nil {
		return fmt.Errorf("write JSON: %w", err)
	}
	return nil
}

// printMessage is printResult with one formatted line as the text form.
func printMessage[T any](cmd *cobra.Command, result T, format string, args ...any) error {
	return printResult(cmd, result, func(out io.Writer) { fmt.Fprintf(out, format+"\n", args...) })
}
