package moveview

import (
	"math"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
)

// ConvertMove returns the object that `move status --json` prints: the fields of move, with
// those of its progress at the top level. lag_ms and the pauses are rounded up to integers,
// for shell arithmetic; the attempts hold the exact timeline.
func ConvertMove(move *cellshiftv1.Move) apijson.Object {
	object := apijson.ConvertMessage(move.GetProgress())
	for name, value := range apijson.ConvertMessage(move) {
		object[name] = value
	}
	for _, name := range []string{"progress", "job_id", "generation"} {
		delete(object, name)
	}
	object["lag_ms"] = int64(math.Ceil(move.GetProgress().GetLagMs()))
	object["pause_ms"] = int64(math.Ceil(move.GetPauseMs()))
	object["total_pause_ms"] = int64(math.Ceil(move.GetTotalPauseMs()))
	object["next_commands"] = append([]string{}, listNextCommands(move)...)
	return object
}
