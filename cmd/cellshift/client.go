package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

type operatorClient = cellshiftv1connect.OperatorServiceClient

// runWithClient returns a RunE that calls run with a client for the controllers in the environment.
func runWithClient(run func(*cobra.Command, *apiclient.Client, []string) error, options ...func(*apiclient.Config)) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		config, err := apiclient.ConfigFromEnvironment()
		if err != nil {
			return err
		}
		for _, option := range options {
			option(&config)
		}
		client, err := apiclient.New(config)
		if err != nil {
			return err
		}
		defer client.Close()
		return explainAPIError(run(cmd, client, args))
	}
}

// runWithOperator is runWithClient for a command that needs only the operator service.
func runWithOperator(run func(*cobra.Command, operatorClient, []string) error) func(*cobra.Command, []string) error {
	return runWithClient(func(cmd *cobra.Command, client *apiclient.Client, args []string) error {
		return run(cmd, client.Operator, args)
	})
}

// explainAPIError removes the status code from the text of an API error, and adds a remedy if no controller answered.
func explainAPIError(err error) error {
	var apiError *connect.Error
	if !errors.As(err, &apiError) || apiError.Message() == "" {
		return err
	}
	message := strings.Replace(err.Error(), apiError.Error(), apiError.Message(), 1)
	if apiError.Code() == connect.CodeUnavailable && !connect.IsWireError(apiError) {
		message += "\nCheck CELLSHIFT_ENDPOINTS, and that a majority of the controllers is running."
	}
	return errors.New(message)
}

// printResponse is printResult for an API message.
func printResponse(cmd *cobra.Command, response proto.Message, printText func(io.Writer)) error {
	return printResult(cmd, apijson.ConvertMessage(response), printText)
}

// printTable prints response as JSON, or else a table with one formatRow(item) for each of items.
func printTable[T any](cmd *cobra.Command, response proto.Message, items []T, header []string, formatRow func(T) []string) error {
	return printResponse(cmd, response, func(out io.Writer) { writeTable(out, items, header, formatRow) })
}

func writeTable[T any](out io.Writer, items []T, header []string, formatRow func(T) []string) {
	rows := make([][]string, len(items))
	for index, item := range items {
		rows[index] = formatRow(item)
	}
	textformat.WriteTable(out, header, rows)
}

// writeProblems prints each remedy once, after its problems, and then all missing declarations.
func writeProblems(out io.Writer, problems []*cellshiftv1.Problem) {
	for _, group := range sliceutil.GroupBy(problems, (*cellshiftv1.Problem).GetRemedy) {
		for _, problem := range group {
			severity := "Warning"
			if problem.GetBlocking() {
				severity = "Blocking"
			}
			fmt.Fprintf(out, "%s (%s): %s\n", severity, problem.GetCheck(), textformat.EscapeText(problem.GetDescription()))
		}
		if remedy := group[0].GetRemedy(); remedy != "" {
			fmt.Fprintln(out, "  Remedy:", textformat.EscapeText(remedy))
		}
	}
	if declarations := preflight.FormatDeclarations(problems); declarations != "" {
		fmt.Fprintf(out, "\n%s\n%s\n", preflight.DeclarationsHeading, textformat.EscapeText(declarations))
	}
}

// readInputFile returns the content of path, or of standard input if path is "-". It fails if that exceeds maxBytes.
func readInputFile(cmd *cobra.Command, path string, maxBytes int64) ([]byte, error) {
	input := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }() // It was only read.
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(input, maxBytes+1))
	if int64(len(content)) > maxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes (%s)", path, maxBytes, textformat.FormatBytes(maxBytes))
	}
	return content, err
}
