package router_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestUnnamedStatementKeepsItsDescribedTypes(t *testing.T) {
	f := newFixture(t)
	writer, reader, unaffected := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@1")
	_, err := writer.PgConn().Prepare(f.ctx, "", "UPDATE item SET n = $1 WHERE org_id = '1'", nil)
	require.NoError(t, err)
	_, err = reader.PgConn().Prepare(f.ctx, "", counterSQL, nil)
	require.NoError(t, err)
	_, err = unaffected.PgConn().Prepare(f.ctx, "", "SELECT mood FROM item WHERE org_id = '1' AND mood = $1", nil)
	require.NoError(t, err)
	f.moveTenant()
	pgtest.Exec(t, f.cells[1].AppDSN, "ALTER TABLE item ALTER n TYPE real")

	binaryFormats := []int16{pgtype.BinaryFormatCode}
	require.NoError(t, writer.PgConn().ExecPrepared(f.ctx, "", [][]byte{binary.BigEndian.AppendUint32(nil, 250)}, binaryFormats, nil).Read().Err)
	require.Equal(t, "250", f.queryText(f.admins[1], counterSQL))
	for range 2 {
		f.requireCode(pgerrcode.FeatureNotSupported, reader.PgConn().ExecPrepared(f.ctx, "", nil, nil, binaryFormats).Read().Err)
	}
	result := unaffected.PgConn().ExecPrepared(f.ctx, "", [][]byte{[]byte("calm")}, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Equal(t, [][][]byte{{[]byte("calm")}}, result.Rows)
}

func TestRepeatedRequestDoesNotReadCurrvalOfRefusedAttempt(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE TABLE attempt (previous_id int, id serial)")
	conn, observer := f.connectClient("app@1"), pgtest.Connect(t, f.cells[0].AppDSN)
	f.beginMove()
	f.executeSQL(conn, "INSERT INTO attempt DEFAULT VALUES")
	frozen := f.freezeTenant()
	result := f.startSQL(conn, "INSERT INTO attempt VALUES (currval('attempt_id_seq'));"+incrementSQL)
	// The first attempt fails at once if it has got another backend.
	for len(result) == 0 && f.queryText(observer, "SELECT last_value FROM attempt_id_seq") == "1" {
		require.NoError(t, pg.Sleep(f.ctx, 2*time.Millisecond))
	}
	require.NoError(t, frozen.Release(f.ctx))
	if err := <-result; err != nil {
		f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, err)
	} else {
		require.Equal(t, "1", f.queryText(conn, "SELECT max(previous_id) FROM attempt"))
	}
}
