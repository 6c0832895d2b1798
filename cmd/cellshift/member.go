package main

import (
	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
)

func newMemberCommand() *cobra.Command {
	return newGroupCommand("member", "List, add and remove the controllers that form the authority",
		`  cellshift member list
  cellshift member remove c3 && cellshift member add c4 --peer-url https://c4.example:7401`,
		newMemberListCommand(), newMemberAddCommand(), newMemberRemoveCommand())
}

func newMemberListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the members",
		Example: "  cellshift member list",
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.ListMembers(cmd.Context(), &cellshiftv1.ListMembersRequest{})
			if err != nil {
				return err
			}
			return printTable(cmd, response, response.GetMembers(), []string{"NAME", "PEER URL", "ROLE"}, formatMemberRow)
		}),
	}
}

func formatMemberRow(member *cellshiftv1.Member) []string {
	role := "follower"
	switch {
	case !member.GetStarted():
		role = "not started"
	case member.GetDown():
		role = "down"
	case member.GetLearner():
		role = "learner"
	case member.GetLeader():
		role = "leader"
	}
	return []string{member.GetName(), member.GetPeerUrl(), role}
}

func newMemberAddCommand() *cobra.Command {
	request := &cellshiftv1.AddMemberRequest{}
	cmd := &cobra.Command{
		Use:     "add NAME --peer-url URL",
		Short:   "Announce a new controller; it votes once it has started and caught up",
		Example: "  cellshift member add c4 --peer-url https://c4.example:7401",
		Args:    requireArguments("NAME"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			request.Name = args[0]
			response, err := client.AddMember(cmd.Context(), request)
			if err != nil {
				return err
			}
			return printMessage(cmd, apijson.ConvertMessage(response),
				"Added member %[1]s.\nNext: start it with an empty data directory and the flags --name %[1]s --peers %[2]s", args[0], response.GetPeers())
		}),
	}
	cmd.Flags().StringVar(&request.PeerUrl, "peer-url", "", "URL at which the other members reach the new one")
	requireFlags(cmd, "peer-url")
	return cmd
}

func newMemberRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a controller from the authority",
		Example: "  cellshift member remove c3",
		Args:    requireArguments("NAME"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			if _, err := client.RemoveMember(cmd.Context(), &cellshiftv1.RemoveMemberRequest{Name: args[0]}); err != nil {
				return err
			}
			return printMessage(cmd, apijson.Object{"name": args[0]}, "Removed member %s.", args[0])
		}),
	}
}
