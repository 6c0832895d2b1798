package main

import "github.com/spf13/cobra"

// dsnFlags holds --dsn and --dsn-file, of which a command needs one.
type dsnFlags struct{ text, path string }

func (flags *dsnFlags) addFlags(cmd *cobra.Command, usage string) {
	cmd.Flags().StringVar(&flags.text, "dsn", "", usage)
	cmd.Flags().StringVar(&flags.path, "dsn-file", "", "file that holds the DSN, or - for standard input; keeps the password out of the process list")
	cmd.MarkFlagsOneRequired("dsn", "dsn-file")
	cmd.MarkFlagsMutuallyExclusive("dsn", "dsn-file")
}

func (flags *dsnFlags) readDSN(cmd *cobra.Command) (dsn string, err error) {
	dsn = flags.text
	if flags.path != "" {
		dsn, err = readDSNFile(cmd, flags.path)
	}
	if err == nil && dsn == "" {
		err = newUsageError("the DSN is empty")
	}
	return dsn, err
}
