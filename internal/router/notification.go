package router

import (
	"encoding/binary"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// translateNotifications gives the session's own notifications among frames the process ID of its login, with which a listener compares it.
// A client that has called pg_backend_pid() compares it with that result instead.
func (e *exchange) translateNotifications(frames []byte) {
	for len(frames) > 0 && !e.mayKnowServerProcessID {
		var message wire.Message
		message, frames = wire.CutMessage(frames)
		if body := message.GetBody(); message.GetType() == wire.NotificationResponse && len(body) >= 4 && binary.BigEndian.Uint32(body) == e.backend.GetProcessID() {
			binary.BigEndian.PutUint32(body, e.cancel.processID)
		}
	}
}
