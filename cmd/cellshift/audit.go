package main

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func newAuditCommand() *cobra.Command {
	request := &cellshiftv1.ListAuditEventsRequest{Limit: 100}
	cmd := &cobra.Command{
		Use:     "audit",
		Short:   "List the audit log: the latest operator actions, oldest first",
		Example: "  cellshift audit --limit 20",
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.ListAuditEvents(cmd.Context(), request)
			if err != nil {
				return err
			}
			header := []string{"TIME", "ACTOR", "ACTION", "REQUEST AND RESULT"}
			return printTable(cmd, response, response.GetEvents(), header, func(event *cellshiftv1.AuditEvent) []string {
				return []string{
					event.GetTime().AsTime().Format(time.RFC3339), event.GetActor(), event.GetAction(),
					event.GetRequest() + " -> " + cmp.Or(event.GetError(), "ok"),
				}
			})
		}),
	}
	cmd.Flags().Var(countValue{&request.Limit}, "limit", "number of events to list")
	return cmd
}
