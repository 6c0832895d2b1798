// Command cellshift moves a tenant between PostgreSQL cells while it keeps serving traffic.
// The one binary holds the three server roles and the operator's commands.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cellshift/cellshift/internal/util/buildinfo"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. Restoring the default handler lets a second one end the process.
	context.AfterFunc(ctx, stop)
	root := newRootCommand()
	root.SetArgs(joinWindowValues(os.Args[1:]))
	os.Exit(runCommand(ctx, root))
}

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := newGroupCommand("cellshift", "Move a tenant between PostgreSQL cells while it keeps working",
		`  cellshift demo
  cellshift move start 42 --to cell-2 --wait`)
	root.Long = root.Short + `.

Clients read CELLSHIFT_ENDPOINTS (comma-separated controller URLs) and CELLSHIFT_TOKEN.
Exit status: 0 success, 1 failure, 2 usage error.`
	root.Version = buildinfo.Get().String()
	root.SilenceErrors = true
	root.SilenceUsage = true
	root.PersistentFlags().Bool(jsonFlag, false, "print the result, and a server's log, as JSON")
	logLevel := root.PersistentFlags().String("log-level", "info", "lowest level to log: debug, info, warn or error")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		return configureLogging(cmd, *logLevel)
	}

	addCommandGroup(root, "Local cluster:",
		newDemoCommand(),
		newLocalCommand(),
	)
	addCommandGroup(root, "Set-up:",
		newTenancyCommand(),
		newCellCommand(),
		newTenantCommand(),
		newRouteCommand(),
	)
	addCommandGroup(root, "Moves:",
		newMoveCommand(),
		newRebalanceCommand(),
	)
	addCommandGroup(root, "Administration:",
		newMigrateCommand(),
		newSettingsCommand(),
		newProcessesCommand(),
		newMoversCommand(),
		newMemberCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newAuditCommand(),
		newVersionCommand(),
	)
	addCommandGroup(root, "Server roles:",
		newControllerCommand(),
		newRouterCommand(),
		newMoverCommand(),
	)
	return root
}

// addCommandGroup lists commands under title in the help of root.
func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func configureLogging(cmd *cobra.Command, levelName string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(cmd.ErrOrStderr(), options)
	if isJSONOutput(cmd) {
		handler = slog.NewJSONHandler(cmd.ErrOrStderr(), options)
	}
	slog.SetDefault(slog.New(handler))
	return nil
}

// runCommand executes root, reports its error, and returns the exit status.
func runCommand(ctx context.Context, root *cobra.Command) int {
	markRunFailures(root)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Error:", textformat.EscapeText(err.Error()))
	if errors.As(err, new(runFailure)) {
		return exitFailure
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Run '%s --help' for usage.\n", cmd.CommandPath())
	return exitUsage
}

// runFailure is an error of a correctly invoked command. Every other error, including
// those of cobra's argument and flag validation, is a usage error.
type runFailure struct{ error }

// markRunFailures wraps the errors of every RunE below cmd in runFailure, except usage errors.
func markRunFailures(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			err := run(cmd, args)
			if err == nil || errors.As(err, new(usageError)) {
				return err
			}
			return runFailure{err}
		}
	}
	for _, child := range cmd.Commands() {
		markRunFailures(child)
	}
}
