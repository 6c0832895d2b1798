// Package moveview follows a move through the operator API and shows its progress,
// on a terminal, as plain lines or as JSON.
//
//	display := moveview.NewDisplay(os.Stdout)
//	move, err = moveview.Follow(ctx, client.Operator, move, moveview.NewPhaseCondition(moved), display.Update)
//	display.Finish()
package moveview
