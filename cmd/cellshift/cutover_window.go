package main

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/batchfile"
)

const windowFlag = "cutover-between"

// windowValue is a flag that takes "START,END", or "none", which it stores as nil.
type windowValue struct{ target **cellshiftv1.CutoverWindow }

func addWindowFlag(cmd *cobra.Command, options *cellshiftv1.MoveOptions) {
	cmd.Flags().Var(windowValue{&options.CutoverWindow}, windowFlag,
		"cut over automatically only in this period, instead of the fleet's windows; each is a time such as 2030-01-31T06:00Z, or a duration from now; none removes it")
}

func (windowValue) Type() string   { return "START END" }
func (windowValue) String() string { return "" }

func (v windowValue) Set(text string) error {
	if text == "none" {
		*v.target = nil
		return nil
	}
	startText, endText, hasEnd := strings.Cut(text, ",")
	if !hasEnd {
		return errors.New("expected a start and an end, or none")
	}
	start, err := batchfile.ParseTime(startText)
	if err != nil {
		return err
	}
	end, err := batchfile.ParseTime(endText)
	*v.target = &cellshiftv1.CutoverWindow{StartTime: start, EndTime: end}
	return err
}

// joinWindowValues replaces the two values of windowFlag in arguments by one, because a flag of pflag takes no more.
func joinWindowValues(arguments []string) []string {
	index := slices.IndexFunc(arguments, func(argument string) bool { return argument == "--"+windowFlag || argument == "--" })
	if index < 0 || arguments[index] == "--" || index+2 >= len(arguments) {
		return arguments
	}
	start, end := arguments[index+1], arguments[index+2]
	if start == "none" || strings.Contains(start, ",") || strings.HasPrefix(end, "-") {
		return arguments
	}
	return slices.Concat(arguments[:index+1], []string{start + "," + end}, arguments[index+3:])
}
