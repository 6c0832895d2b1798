package router

import (
	"encoding/binary"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// processIDUse is what a session has seen of its two process IDs. A pooled login has the router's, and pg_backend_pid() is the server's.
// A listener compares the sender's ID with one of them to skip its own notifications, so it gets its own only while it can know no other than the login's.
type processIDUse struct {
	// isPinnedLogin means that the session keeps one backend, and that its login has that backend's ID.
	isPinnedLogin bool
	// mayKnowServerID means that a statement can have called pg_backend_pid().
	mayKnowServerID bool
	// hasOwnNotification means that one has arrived. If mayKnowServerID, it was withheld, and the session ends after the current response.
	hasOwnNotification bool
}

// appendNotifications adds frames to output, with the login's process ID in the session's own notifications.
func (e *exchange) appendNotifications(output, frames []byte) []byte {
	for len(frames) > 0 {
		var message wire.Message
		message, frames = wire.CutMessage(frames)
		body, use := message.GetBody(), &e.processIDs
		if !use.isPinnedLogin && message.GetType() == wire.NotificationResponse && len(body) >= 4 && binary.BigEndian.Uint32(body) == e.backend.GetProcessID() {
			if use.hasOwnNotification = true; use.mayKnowServerID {
				continue
			}
			binary.BigEndian.PutUint32(body, e.cancel.processID)
		}
		output = append(output, message...)
	}
	return output
}

// recordProcessAccess precedes a statement that can call pg_backend_pid(), and fails it if that would contradict a notification.
func (e *exchange) recordProcessAccess() error {
	if e.processIDs.hasOwnNotification {
		return e.failStatement(newProcessIDError())
	}
	e.processIDs.mayKnowServerID = true
	return nil
}

func (u processIDUse) hasWithheldNotification() bool {
	return u.hasOwnNotification && u.mayKnowServerID
}

func newProcessIDError() *pgconn.PgError {
	failure := newError(pgerrcode.FeatureNotSupported, "a pooled session cannot both receive its own notification and use its server process, as with pg_backend_pid()")
	failure.Detail = "The process ID of its login differs from that of the server, and a notification can have only one."
	return addHint(failure, "Connect with options='-c "+pinnedLoginOption+"=on'.")
}
