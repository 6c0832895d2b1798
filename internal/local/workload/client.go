package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
)

const (
	// requestTimeout exceeds the 5 s for which a write can wait during a cutover.
	requestTimeout = 10 * time.Second
	maxRetryDelay  = 50 * time.Millisecond
)

// rollbackClasses are the SQLSTATE classes of errors that prove that nothing committed.
var rollbackClasses = []string{"0A", "22", "23", "25", "26", "3F", "40", "42", "53", "55", "P0"}

// client runs one request at a time.
type client struct {
	group     *Group
	schedule  *schedule // nil if each request starts when the last one has ended.
	generator *generator
	generate  func(generator *generator, tenantIndex int) request
	session   *session
}

func newClient(group *Group, index int, schedule *schedule, generate func(*generator, int) request) *client {
	return &client{
		group: group, schedule: schedule, generate: generate,
		generator: &generator{group: group, insertedRows: map[int][]rowReference{}, insertedParents: map[int][]rowReference{}},
		session:   newSession(group, index),
	}
}

func (client *client) runRequests(ctx context.Context) {
	defer client.session.close()
	log := client.group.traffic.Log
	for {
		tenantIndex := chooseZipfRank(len(client.group.clients.Tenants))
		request := client.generate(client.generator, tenantIndex)
		intended := log.GetTime()
		if client.schedule != nil {
			intended = client.schedule.reserveTime(request.countScheduledRows())
		}
		if pg.Sleep(ctx, intended-log.GetTime()) != nil {
			return
		}
		if request.class == history.ClassShort && request.steps[0].kind == history.KindRead {
			// The most recently written row has changed during the sleep.
			request = client.generate(client.generator, tenantIndex)
		}
		for retryIndex := 0; !client.runRequest(ctx, request, intended); retryIndex++ {
			if pg.Sleep(ctx, backoff.GetDelayFromZero(time.Millisecond, maxRetryDelay, retryIndex)) != nil {
				return
			}
			request = client.generate(client.generator, tenantIndex)
		}
	}
}

// runRequest sends and records a request, and reports whether it was acknowledged.
func (client *client) runRequest(ctx context.Context, request request, intended time.Duration) bool {
	client.group.pauseMutex.RLock()
	defer client.group.pauseMutex.RUnlock()
	// Stopping must not interrupt a write, whose outcome would be unknown. It only shortens a long transaction.
	stopped := ctx.Done()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout+request.duration)
	defer cancel()
	log, tenant := client.group.traffic.Log, client.group.clients.Tenants[request.tenantIndex]
	operations := make([]history.Operation, len(request.steps))
	for index, step := range request.steps {
		operations[index] = history.Operation{
			Intended: intended, Group: client.group.Index, Router: uint16(client.session.routerIndex), Kind: step.kind, Class: request.class, Table: step.row.table.index,
			Key: history.RowKey{Tenant: tenant, Number: step.row.number}, Token: 1 + rand.Int64N(tokenLimit),
		}
	}
	start := log.GetTime()
	isCommitSent, err := client.sendRequest(ctx, stopped, request, operations)
	end := log.GetTime()
	outcome, code := classifyError(err, isCommitSent)
	for index, operation := range operations {
		if request.steps[index].isRecorded {
			operation.Start, operation.End, operation.Outcome, operation.Error = start, end, outcome, code
			log.Record(operation)
		}
	}
	if err != nil {
		log.RecordErrorMessage(start, err.Error())
		client.session.recoverFromError(ctx, tenant, code)
		return false
	}
	client.generator.rememberWrites(request)
	return true
}

// sendRequest stores the responses in operations.
func (client *client) sendRequest(ctx context.Context, stopped <-chan struct{}, request request, operations []history.Operation) (isCommitSent bool, err error) {
	conn, err := client.session.prepareConnection(ctx, operations[0].Key.Tenant)
	if err != nil {
		return false, err
	}
	if len(request.steps) == 1 {
		return true, client.sendStep(ctx, conn, request.steps[0], &operations[0], history.RowState{})
	}
	tx, err := conn.Begin(ctx)
	if err != nil {
		return false, err
	}
	var previous history.RowState
	for index, step := range request.steps {
		if request.duration > 0 && index == len(request.steps)-1 {
			select {
			case <-stopped:
			case <-time.After(request.duration):
			}
		}
		if err := client.sendStep(ctx, conn, step, &operations[index], previous); err != nil {
			_ = tx.Rollback(ctx) // A failed rollback closes the connection.
			return false, err
		}
		previous = operations[index].State
	}
	return true, tx.Commit(ctx)
}

// sendStep takes the response to the transaction's previous step.
func (client *client) sendStep(ctx context.Context, conn *pgx.Conn, step step, operation *history.Operation, previous history.RowState) error {
	arguments := []any{int64(operation.Key.Tenant), int64(operation.Key.Number)}
	if step.kind != history.KindRead {
		arguments = append(arguments, operation.Token)
	}
	if step.kind == history.KindInsert {
		for _, reference := range step.row.table.references {
			arguments = append(arguments, client.group.traffic.dataset.countReferencedRows(reference, operation.Key.Tenant))
		}
	}
	if step.sql == step.row.table.statements.overwrite {
		arguments = append(arguments, previous.Version, previous.Checksum)
	}
	scanResponse := func(row pgx.Row) error {
		err := row.Scan((*int16)(&operation.Cell), &operation.State.Version, &operation.State.Checksum)
		operation.Found = err == nil
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		}
		return err
	}
	if client.group.clients.Access != AccessDirect {
		return scanResponse(conn.QueryRow(ctx, step.sql, arguments...))
	}
	// The statements of a batch share one round trip and one transaction.
	var batch pgx.Batch
	batch.Queue("SELECT cellshift.check_owner($1)", operation.Key.Tenant.String())
	batch.Queue(step.sql, arguments...).QueryRow(scanResponse)
	return conn.SendBatch(ctx, &batch).Close()
}

func classifyError(err error, isCommitSent bool) (history.Outcome, history.ErrorCode) {
	var code history.ErrorCode
	if err == nil {
		return history.OutcomeAcknowledged, code
	}
	serverError, isFromServer := errors.AsType[*pgconn.PgError](err)
	if isFromServer {
		copy(code[:], serverError.Code)
	}
	if !isCommitSent || slices.Contains(rollbackClasses, string(code[:2])) && code.String() != pgerrcode.StatementCompletionUnknown {
		return history.OutcomeRefused, code
	}
	return history.OutcomeUnknown, code
}
