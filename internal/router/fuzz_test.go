package router_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// newFuzzFixture has one backend, so that whatever an input leaves on it meets the next client.
func newFuzzFixture(f *testing.F) *fixture {
	return newFixtureIn(f, [2]pgtest.Database{pgtest.NewDatabase(f), pgtest.NewDatabase(f)}, withPoolSize(1, 1))
}

func (f *fixture) bindToInput(t *testing.T) *fixture {
	bound := *f
	bound.t, bound.ctx = t, t.Context()
	return &bound
}

func (f *fixture) requireUnharmed() {
	conn := f.connectClient("app@2")
	require.Equal(f.t, "4MB 2", f.queryText(conn, "SELECT current_setting('work_mem') || ' ' || current_setting('cellshift.tenant')"))
	require.EqualValues(f.t, 'I', conn.PgConn().TxStatus())
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == "cellshift_router_session_panics_total" {
			require.Zero(f.t, family.GetMetric()[0].GetCounter().GetValue())
		}
	}
}

// FuzzClientBytes sends arbitrary bytes before and after authentication.
func FuzzClientBytes(f *testing.F) {
	for _, requests := range protocolCases {
		var input []byte
		for _, request := range requests {
			for _, message := range request {
				input = wire.AppendEncoded(input, message)
			}
		}
		f.Add(input)
		f.Add(input[:len(input)/2])
	}
	f.Add(wire.AppendEncoded(nil, &pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "app"}}))
	f.Add([]byte("B\x00\x00\x00\x04D\x00\x00\x00\x04P\xff\xff\xff\xff"))
	shared := newFuzzFixture(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		f := shared.bindToInput(t)
		unauthenticated, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		for _, conn := range []net.Conn{unauthenticated, f.connectClient("app@1").PgConn().Conn()} {
			require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
			// The router may close the connection at any point.
			_, _ = conn.Write(input)
			_ = conn.(*net.TCPConn).CloseWrite()
			_, err := io.Copy(io.Discard, conn)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the router did not close the connection")
			_ = conn.Close()
		}
		f.requireUnharmed()
	})
}

// fuzzRequests is the alphabet of FuzzRequestSequence.
var fuzzRequests = func() []messages {
	// Whether a Query commits the transaction of an earlier Execute depends on the server's version, so Sync precedes it.
	newQuery := func(sql string) messages { return append(messages{syncMessage}, newQuery(sql)...) }
	requests := []messages{{syncMessage}, {syncMessage}, {syncMessage}, {flushMessage}, newQuery("BEGIN; " + incrementSQL), newQuery(incrementSQL + "; COMMIT; " + counterSQL)}
	for _, sql := range []string{
		"BEGIN", "BEGIN READ ONLY", "COMMIT", "ROLLBACK", incrementSQL, counterSQL, "SELECT 1 / 0", "SELEC", "",
		"SET work_mem = '5MB'", "SHOW work_mem", "RESET ALL", "SET cellshift.tenant = '1'", "DEALLOCATE a", "DEALLOCATE ALL",
		"SAVEPOINT s", "ROLLBACK TO s",
	} {
		requests = append(requests, newQuery(sql), newUnnamed(sql), messages{&pgproto3.Parse{Name: "a", Query: sql}})
	}
	for range 4 {
		requests = append(requests, newExecution("a"), messages{&pgproto3.Close{ObjectType: 'S', Name: "a"}})
	}
	// Describe alone can differ: in a failed transaction, a backend that lacks the statement cannot prepare it.
	return append(requests, messages{&pgproto3.Parse{Name: "a", Query: counterSQL}, &pgproto3.Describe{ObjectType: 'S', Name: "a"}})
}()

// FuzzRequestSequence compares the router's responses to a sequence of requests with the server's own.
func FuzzRequestSequence(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for range 100 {
		input := make([]byte, 20)
		_, _ = random.Read(input) // Never fails.
		f.Add(input)
	}
	shared, reference := newFuzzFixture(f), pgtest.NewDatabase(f)
	pgtest.Exec(f, reference.AppDSN, schemaSQL+"; INSERT INTO item VALUES ('1', 1)")
	f.Fuzz(func(t *testing.T, input []byte) {
		f := shared.bindToInput(t)
		requests := []messages{newQuery("UPDATE item SET n = 0 WHERE org_id = '1'")}
		for _, index := range input[:min(len(input), 100)] {
			requests = append(requests, fuzzRequests[int(index)%len(fuzzRequests)])
		}
		expected := recordResponses(t, pgtest.Connect(t, reference.AppDSN), requests)
		require.Equal(t, expected, recordResponses(t, f.connectClient("app@1"), requests), "requests: %s", formatRequests(requests))
		f.requireUnharmed()
	})
}

func formatRequests(requests []messages) string {
	var text strings.Builder
	for _, request := range requests {
		text.WriteString("\n")
		for _, message := range request {
			fmt.Fprintf(&text, "%T%v ", message, message)
		}
	}
	return text.String()
}
