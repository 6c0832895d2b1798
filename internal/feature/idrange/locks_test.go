package idrange

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func TestOpenTransactionDelaysMoveWithoutLockRequestOrGrant(t *testing.T) {
	t.Parallel()
	f := newFleet(t, wideDDL+`ALTER SEQUENCE items_id_seq CACHE 100; CREATE TABLE labels (id serial PRIMARY KEY, org_id bigint)`, "a", "b")
	f.assignIDRanges("b", "a")
	source, target, resident := pgtest.Connect(t, f.cells["a"]), pgtest.Connect(t, f.cells["b"]), pgtest.Connect(t, f.cells["b"])
	_, err := resident.Exec(t.Context(), `BEGIN; INSERT INTO items DEFAULT VALUES; SELECT pg_sleep(0.6)`)
	require.NoError(t, err)
	expectedLabelID := f.insertRow("b", "labels") + 1

	// A lock request would make this client time out.
	stopClient := f.startClient(`SET lock_timeout = '1ms'; INSERT INTO items DEFAULT VALUES`)
	err = PrepareMove(t.Context(), f.store, "a", "b", f.registered, f.loadSchema("a"))
	require.NoError(t, stopClient())
	require.ErrorIs(t, err, ErrSequenceInUse)
	require.ErrorContains(t, err, "public.items_id_seq (pid ")
	require.Equal(t, expectedLabelID, f.insertRow("b", "labels"))
	require.ErrorIs(t, CheckOrder(t.Context(), source, target, nil), ErrOutOfOrder)

	_, err = resident.Exec(t.Context(), `COMMIT`)
	require.NoError(t, err)
	f.prepareMove("a", "b")
	require.NoError(t, CheckOrder(t.Context(), source, target, nil))
	var id int64
	require.NoError(t, resident.QueryRow(t.Context(), `SELECT nextval('items_id_seq')`).Scan(&id))
	require.Greater(t, id, f.insertRow("a", "items"))
}

func TestGrantSucceedsBesideContinuousTransactions(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		clientCount int
		duration    time.Duration
	}{"overlapping": {8, 80 * time.Millisecond}, "consecutive": {1, 1500 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, wideDDL, "a", "b")
			f.assignIDRanges("b", "a")
			for range testCase.clientCount {
				stopClient := f.startClient(`INSERT INTO items DEFAULT VALUES; SELECT pg_sleep_for('` + testCase.duration.String() + `')`)
				defer func() { require.NoError(t, stopClient()) }()
				time.Sleep(10 * time.Millisecond)
			}
			f.prepareMove("a", "b")
			require.Less(t, f.insertRow("a", "items"), f.insertRow("b", "items"))
		})
	}
}

func TestGrantOfNearlyExhaustedShareWaitsForLongTransaction(t *testing.T) {
	t.Parallel()
	f := newFleet(t, narrowDDL, "a", "b")
	f.assignIDRanges("b", "a")
	oldEnd := f.queryInteger("b", `SELECT setval(sequence_name, last_value - 100) + 100 FROM cellshift.sequence_share`)
	for range 2 {
		stopClient := f.startClient(`INSERT INTO items DEFAULT VALUES; SELECT pg_sleep(2)`)
		defer func() { require.NoError(t, stopClient()) }()
		time.Sleep(time.Second)
	}
	f.assignIDRanges("b")
	require.Greater(t, f.insertRow("b", "items"), oldEnd)
}

func TestLimitChangesShareTransactionsAndFailSeparately(t *testing.T) {
	t.Parallel()
	const sequenceCount = 100
	f := newFleet(t, formatSerialTables(sequenceCount)+`CREATE UNLOGGED TABLE cellshift.applied (transaction_id xid8 DEFAULT pg_current_xact_id())`, "b")
	current, err := openSurvey(t.Context(), "b", f.cells["b"], f.loadSchema("b"))
	require.NoError(t, err)
	defer pg.Close(current.conn)
	current.blockers = map[string]string{}
	changes := sliceutil.Map(current.sequences, func(state *sequence) limitChange {
		return limitChange{sequenceName: state.name, script: `INSERT INTO cellshift.applied DEFAULT VALUES; ALTER SEQUENCE ` + state.name + ` CACHE 1`}
	})
	applyChanges := func(groupDuration time.Duration) (changeCount, transactionCount int64, err error) {
		f.execSQL("b", `TRUNCATE cellshift.applied`)
		current.groupDuration = groupDuration
		err = current.applyChanges(t.Context(), changes)
		return f.queryInteger("b", `SELECT count(*) FROM cellshift.applied`), f.queryInteger("b", `SELECT count(DISTINCT transaction_id) FROM cellshift.applied`), err
	}

	changeCount, transactionCount, err := applyChanges(time.Hour)
	require.NoError(t, err)
	require.EqualValues(t, sequenceCount, changeCount)
	// It is 2, unless a request for a catalog's lock times out.
	require.LessOrEqual(t, transactionCount, int64(sequenceCount/10))

	_, transactionCount, err = applyChanges(0)
	require.NoError(t, err)
	require.EqualValues(t, sequenceCount, transactionCount)

	busy, failing := changes[10].sequenceName, changes[20].sequenceName
	changes[20].script += `; SELECT 1 / 0`
	_, err = pgtest.Connect(t, f.cells["b"]).Exec(t.Context(), `BEGIN; SELECT nextval('`+busy+`')`)
	require.NoError(t, err)
	current.maxLockTimeout = 2 * minLockTimeout
	changeCount, _, err = applyChanges(time.Hour)
	require.ErrorContains(t, err, failing+": ERROR: division by zero")
	require.Equal(t, []string{busy}, slices.Collect(maps.Keys(current.blockers)))
	require.EqualValues(t, sequenceCount-2, changeCount)
}

// startClient repeats sql on cell b until stopClient is called, which returns its error.
func (f *fleet) startClient(sql string) (stopClient func() error) {
	conn := pgtest.Connect(f.t, f.cells["b"])
	return startLoop(func() error {
		_, err := conn.Exec(f.t.Context(), sql)
		return err
	})
}

// startLoop repeats step until it fails or stopLoop is called, which returns its error.
func startLoop(step func() error) (stopLoop func() error) {
	var isStopped atomic.Bool
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && !isStopped.Load() {
			err = step()
		}
		return err
	})
	return func() error {
		isStopped.Store(true)
		return group.Wait()
	}
}
