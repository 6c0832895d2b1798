package main

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

func newSettingsCommand() *cobra.Command {
	return newGroupCommand("settings", "Show and change the scheduler's settings for the fleet",
		`  cellshift settings get
  cellshift settings set --max-moves-per-source 4`,
		newSettingsGetCommand(), newSettingsSetCommand())
}

func newSettingsGetCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "get",
		Short:   "Print the settings",
		Example: "  cellshift settings get",
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.GetSettings(cmd.Context(), &cellshiftv1.GetSettingsRequest{})
			if err != nil {
				return err
			}
			return printSettings(cmd, response.GetSettings())
		}),
	}
}

func newSettingsSetCommand() *cobra.Command {
	values := &cellshiftv1.Settings{}
	var reverseDuration, maxPause, hookTimeout time.Duration
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Change settings; a flag that is not given keeps its value, and 0 selects the default",
		Example: `  cellshift settings set --max-moves 16 --max-moves-per-source 4
  cellshift settings set --cutover-window 'Mon-Fri 22:00-04:00 Europe/Berlin' --cutover-window 'Sat 08:00-20:00'
  cellshift settings set --cutover-window '' --webhook-url ''`,
		Args: cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			windows := slices.DeleteFunc(values.GetCutoverWindows(), func(window string) bool { return window == "" })
			response, err := client.UpdateSettings(cmd.Context(), &cellshiftv1.UpdateSettingsRequest{
				MaxMoves:           getChangedFlag(cmd, "max-moves", &values.MaxMoves),
				MaxMovesPerSource:  getChangedFlag(cmd, "max-moves-per-source", &values.MaxMovesPerSource),
				MaxMovesPerTarget:  getChangedFlag(cmd, "max-moves-per-target", &values.MaxMovesPerTarget),
				CutoverWindows:     getChangedFlag(cmd, "cutover-window", &cellshiftv1.CutoverWindows{Windows: windows}),
				ReverseDuration:    getChangedFlag(cmd, "reverse-duration", durationpb.New(reverseDuration)),
				MaxPause:           getChangedFlag(cmd, "max-pause", durationpb.New(maxPause)),
				MaxReverseJobs:     getChangedFlag(cmd, "max-reverse-jobs", &values.MaxReverseJobs),
				WalBudgetBytes:     getChangedFlag(cmd, "wal-budget", &values.WalBudgetBytes),
				AutoPurge:          getChangedFlag(cmd, "auto-purge", &values.AutoPurge),
				WebhookUrl:         getChangedFlag(cmd, "webhook-url", &values.WebhookUrl),
				CutoverHookUrl:     getChangedFlag(cmd, "cutover-hook-url", &values.CutoverHookUrl),
				CutoverHookTimeout: getChangedFlag(cmd, "cutover-hook-timeout", durationpb.New(hookTimeout)),
			})
			if err != nil {
				return err
			}
			return printSettings(cmd, response.GetSettings())
		}),
	}
	flags := cmd.Flags()
	flags.Var(countValue{&values.MaxMoves}, "max-moves", "most concurrent moves in the fleet")
	flags.Var(countValue{&values.MaxMovesPerSource}, "max-moves-per-source", "most concurrent moves out of one cell")
	flags.Var(countValue{&values.MaxMovesPerTarget}, "max-moves-per-target", "most concurrent moves into one cell")
	flags.StringArrayVar(&values.CutoverWindows, "cutover-window", nil, "'[DAYS] HH:MM-HH:MM [ZONE]' for automatic cutovers; repeatable; '' allows any time")
	flags.DurationVar(&maxPause, "max-pause", 0, "longest time for which a cutover attempt may pause writes, from 100ms to 5s")
	flags.DurationVar(&reverseDuration, "reverse-duration", 0, "how long the old copy is kept current after a cutover")
	flags.Var(countValue{&values.MaxReverseJobs}, "max-reverse-jobs", "most old copies kept current; those of the smallest tenants end first")
	flags.BoolVar(&values.AutoPurge, "auto-purge", false, "delete each old copy, also an existing one, when its audit has passed and the reverse duration has elapsed")
	flags.Var(sizeValue{&values.WalBudgetBytes}, "wal-budget", "most WAL to retain on a source cell, such as 4GiB")
	flags.StringVar(&values.WebhookUrl, "webhook-url", "", "URL that receives a POST for each change of phase; '' removes it")
	flags.StringVar(&values.CutoverHookUrl, "cutover-hook-url", "", "URL that receives a POST each second while a cutover is due, and holds it until the status is 200 or 204; '' removes it")
	flags.DurationVar(&hookTimeout, "cutover-hook-timeout", 0, "how long the cutover hook is called, before the move waits for 'move cutover' or the next window")
	cmd.MarkFlagsOneRequired("max-moves", "max-moves-per-source", "max-moves-per-target", "cutover-window",
		"max-pause", "reverse-duration", "max-reverse-jobs", "auto-purge", "wal-budget", "webhook-url", "cutover-hook-url", "cutover-hook-timeout")
	return cmd
}

func printSettings(cmd *cobra.Command, settings *cellshiftv1.Settings) error {
	return printResponse(cmd, settings, func(out io.Writer) {
		textformat.WriteTable(out, []string{"SETTING", "VALUE"}, [][]string{
			{"max-moves", strconv.Itoa(int(settings.GetMaxMoves()))},
			{"max-moves-per-source", strconv.Itoa(int(settings.GetMaxMovesPerSource()))},
			{"max-moves-per-target", strconv.Itoa(int(settings.GetMaxMovesPerTarget()))},
			{"cutover-window", cmp.Or(strings.Join(settings.GetCutoverWindows(), "; "), "any time")},
			{"max-pause", settings.GetMaxPause().AsDuration().String()},
			{"reverse-duration", settings.GetReverseDuration().AsDuration().String()},
			{"max-reverse-jobs", strconv.Itoa(int(settings.GetMaxReverseJobs()))},
			{"auto-purge", strconv.FormatBool(settings.GetAutoPurge())},
			{"wal-budget", textformat.FormatBytes(settings.GetWalBudgetBytes())},
			{"webhook-url", cmp.Or(settings.GetWebhookUrl(), "none")},
			{"cutover-hook-url", cmp.Or(settings.GetCutoverHookUrl(), "none")},
			{"cutover-hook-timeout", settings.GetCutoverHookTimeout().AsDuration().String()},
		})
	})
}
