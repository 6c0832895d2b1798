package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router"
)

func TestTransactionAboveMaxReplayDurationIsNotContinued(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.MaxReplayDuration = router.GetDefaultConfig().MaxReplayDuration })
	f.beginKnownMove()
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "BEGIN", counterSQL, "SELECT pg_sleep(1.1)")
	f.runCutover()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, incrementSQL))
}
