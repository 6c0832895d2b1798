package main

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// requireArguments accepts exactly one argument for each of names, and names those that are missing.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) < len(names) {
			return fmt.Errorf("missing argument %s", strings.Join(names[len(args):], " "))
		}
		if len(args) > len(names) {
			// The extra argument is not repeated, because it could be a DSN with a password.
			return fmt.Errorf("got %d arguments, expected only %s", len(args), strings.Join(names, " "))
		}
		return nil
	}
}

// getChangedFlag returns value if the flag was given, and otherwise nil.
func getChangedFlag[T any](cmd *cobra.Command, name string, value *T) *T {
	if cmd.Flags().Changed(name) {
		return value
	}
	return nil
}

// enumValue is a flag that takes the lower-case name of an API enum value.
type enumValue[E apijson.Enum] struct{ target *E }

func (v enumValue[E]) String() string { return apijson.FormatEnum(*v.target) }
func (enumValue[E]) Type() string     { return "name" }

func (v enumValue[E]) Set(name string) (err error) {
	*v.target, err = apijson.ParseEnum[E](name)
	return err
}

// addEnumFlag defines a flag whose default is the current value of target.
func addEnumFlag[E apijson.Enum](cmd *cobra.Command, target *E, name, usage string) {
	names := apijson.ListEnumNames[E]()
	cmd.Flags().Var(enumValue[E]{target}, name, usage+": "+strings.Join(names, ", "))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(names, cobra.ShellCompDirectiveNoFileComp)))
}

// sizeValue is a flag that takes a number of bytes with an optional unit.
type sizeValue struct{ target *int64 }

func (sizeValue) Type() string { return "size" }

func (v sizeValue) String() string {
	if *v.target == 0 {
		return "0"
	}
	return textformat.FormatBytes(*v.target)
}

func (v sizeValue) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	// ParseBytes drops commas, and would read the decimal comma of "1,5GB" as 15 GB.
	if err != nil || byteCount > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 500MB or 1.5GiB")
	}
	*v.target = int64(byteCount)
	return nil
}

// countValue is a flag that takes a non-negative integer.
type countValue struct{ target *int32 }

func (v countValue) String() string { return strconv.Itoa(int(*v.target)) }
func (countValue) Type() string     { return "count" }

func (v countValue) Set(text string) error {
	count, err := strconv.ParseInt(text, 10, 32)
	if err != nil || count < 0 {
		return errors.New("expected a non-negative integer")
	}
	*v.target = int32(count)
	return nil
}

// millisecondsValue is a flag that takes a non-negative duration, and rounds it up.
type millisecondsValue struct{ target *int64 }

func (millisecondsValue) Type() string { return "duration" }

func (v millisecondsValue) String() string {
	if *v.target == 0 {
		return "0"
	}
	return (time.Duration(*v.target) * time.Millisecond).String()
}

func (v millisecondsValue) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return errors.New("expected a duration such as 30s or 5m")
	}
	*v.target = (duration + time.Millisecond - 1).Milliseconds()
	return nil
}

// addDelayFlags defines the flags that limit how a move delays the application's transactions.
func addDelayFlags(cmd *cobra.Command, options *cellshiftv1.MoveOptions) {
	flags := cmd.Flags()
	flags.Var(millisecondsValue{&options.MaxTotalPauseMs}, "max-total-pause", "most time for which all cutover attempts together may pause writes; 0 selects 5s")
	flags.Var(millisecondsValue{&options.MaxBackPressureMs}, "max-back-pressure", "most time for which the tenant's heaviest writers are slowed, so that the target catches up; 0 selects 5m")
	flags.BoolVar(&options.NoBackPressure, "no-back-pressure", false, "never slow the tenant's writers, even if the move then cannot cut over")
	flags.Var(millisecondsValue{&options.CancelWritersAfterMs}, "cancel-writers-after",
		"cancel transactions, also of other tenants, once they have delayed the move for this long, such as 1m; 0 fails the move at a timeout instead")
}

func addLimitFlags(cmd *cobra.Command, limits *cellshiftv1.Limits) {
	flags := cmd.Flags()
	flags.Var(countValue{&limits.MaxStreams}, "max-streams", "most parallel copy streams; 0 selects the default")
	flags.Var(sizeValue{&limits.MaxBytesPerSecond}, "max-rate", "most bytes copied per second, such as 50MB; 0 sets no limit")
	flags.BoolVar(&limits.Unthrottled, "unthrottled", false, "disable the throttle that protects the cells' other tenants")
	flags.Var(deadlineValue{&limits.Deadline}, "deadline", deadlineUsage)
	flags.Var(sizeValue{&limits.WalBudgetBytes}, "wal-budget", "most WAL to retain on the source, such as 4GiB; 0 selects the fleet's setting")
}

func addCollisionFlag(cmd *cobra.Command, policy *cellshiftv1.CollisionPolicy) {
	*policy = cellshiftv1.CollisionPolicy_COLLISION_POLICY_REFUSE
	addEnumFlag(cmd, policy, "on-collision", "what to do if the tenant's keys exist on the target")
}

// addMoveOptionFlags defines the flags of every command that starts moves, and returns the options that they set.
func addMoveOptionFlags(cmd *cobra.Command) *cellshiftv1.MoveOptions {
	options := &cellshiftv1.MoveOptions{Cutover: cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO, Limits: &cellshiftv1.Limits{}}
	addEnumFlag(cmd, &options.Cutover, "cutover", "cut over when ready, or only on 'move cutover'")
	addCollisionFlag(cmd, &options.OnCollision)
	cmd.Flags().BoolVar(&options.NoReverse, "no-reverse", false, "keep the source's copy current only until its audit has passed")
	cmd.Flags().Int32Var(&options.Priority, "priority", 0, "a queued move with a higher priority starts first")
	addLimitFlags(cmd, options.Limits)
	addDelayFlags(cmd, options)
	addWindowFlag(cmd, options)
	return options
}
