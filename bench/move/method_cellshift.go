package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protojson"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
)

const (
	progressInterval = 10 * time.Second
	reconnectDelay   = 100 * time.Millisecond
)

// unknownKeyPattern matches the error of an earlier version for a top-level key of the tenancy file that it does not know.
var unknownKeyPattern = regexp.MustCompile(`unknown key "(\w+)" in the file`)

// cellshiftMethod drives Cellshift through its operator API.
type cellshiftMethod struct {
	run         *run
	api         *apiclient.Client
	progressLog rate.Sometimes

	mutex            sync.Mutex
	moves            []*cellshiftv1.Move // The latest state of each.
	retainedWALBytes int64               // The maximum seen.
}

func (*cellshiftMethod) configure(*local.Options) error { return nil }

func (method *cellshiftMethod) install(ctx context.Context) (err error) {
	cluster := method.run.cluster
	method.api, err = apiclient.New(cluster.GetClientConfig())
	if err != nil {
		return err
	}
	if err := method.applyTenancy(ctx, method.run.dataset.GetTenancyFile()); err != nil {
		return err
	}
	for _, number := range []int{1, 2} {
		request := &cellshiftv1.AddCellRequest{Name: string(cluster.GetCellName(number)), Dsn: string(cluster.GetAdminDSN(number))}
		if _, err := method.api.Operator.AddCell(ctx, request); err != nil {
			return err
		}
		if method.run.config.IsPrepared {
			if err := method.prepareCell(ctx, number); err != nil {
				return err
			}
		}
	}
	if err := method.applyTenancy(ctx, method.run.dataset.GetGuardedTenancyFile()); err != nil {
		return err
	}
	limit := new(int32(method.run.config.Concurrency))
	_, err = method.api.Operator.UpdateSettings(ctx, &cellshiftv1.UpdateSettingsRequest{MaxMoves: limit, MaxMovesPerSource: limit, MaxMovesPerTarget: limit})
	return err
}

// applyTenancy omits, if IsReleased is set, each key that the binary rejects as unknown. Such a key must be on one line.
func (method *cellshiftMethod) applyTenancy(ctx context.Context, file []byte) error {
	_, err := method.api.Operator.ApplyTenancy(ctx, &cellshiftv1.ApplyTenancyRequest{File: file})
	if err == nil || !method.run.config.IsReleased {
		return err
	}
	match := unknownKeyPattern.FindStringSubmatch(err.Error())
	if match == nil {
		return err
	}
	reducedFile := regexp.MustCompile(`(?m)^`+match[1]+`:.*\n`).ReplaceAll(file, nil)
	if len(reducedFile) == len(file) {
		return err
	}
	return method.applyTenancy(ctx, reducedFile)
}

// prepareCell runs the command, since the API has no call for it.
func (method *cellshiftMethod) prepareCell(ctx context.Context, number int) error {
	cluster := method.run.cluster
	command := exec.CommandContext(ctx, method.run.config.Binary, "cell", "prepare", string(cluster.GetCellName(number)), "--dsn-file", "-")
	command.Env, command.Stdin = append(os.Environ(), cluster.GetClientEnvironment()...), strings.NewReader(string(cluster.GetAdminDSN(number)))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("prepare cell %d: %w: %s", number, err, output)
	}
	return nil
}

func (method *cellshiftMethod) getClients() workload.Clients {
	return workload.Clients{Access: workload.AccessRouter, DSNs: method.run.cluster.ListRouterDSNs()}
}

func (method *cellshiftMethod) getResidentClients(history.CellIndex) workload.Clients {
	return method.getClients()
}

func (method *cellshiftMethod) move(ctx context.Context, tenant history.TenantID) error {
	return method.startMove(ctx, tenant, cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO, cellshiftv1.Phase_PHASE_MOVED)
}

func (method *cellshiftMethod) replicate(ctx context.Context, tenant history.TenantID) error {
	return method.startMove(ctx, tenant, cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL, cellshiftv1.Phase_PHASE_READY)
}

func (method *cellshiftMethod) startMove(ctx context.Context, tenant history.TenantID, mode cellshiftv1.CutoverMode, phase cellshiftv1.Phase) error {
	config := method.run.config
	response, err := method.api.Operator.StartMove(ctx, &cellshiftv1.StartMoveRequest{
		Tenant: tenant.String(), Target: string(method.run.cluster.GetCellName(2)),
		Options: &cellshiftv1.MoveOptions{Cutover: mode, Limits: &cellshiftv1.Limits{Unthrottled: config.Unthrottled, MaxStreams: int32(config.StreamCount)}},
	})
	if err != nil {
		return err
	}
	return method.waitForPhase(ctx, response.GetMove(), phase)
}

func (method *cellshiftMethod) cutOver(ctx context.Context, tenant history.TenantID) error {
	return method.changeOwner(ctx, tenant, method.api.Operator.CutoverMove)
}

func (method *cellshiftMethod) revert(ctx context.Context, tenant history.TenantID) error {
	return method.changeOwner(ctx, tenant, method.api.Operator.RevertMove)
}

// purgeOldCopy includes the wait for the copy's audit.
func (method *cellshiftMethod) purgeOldCopy(ctx context.Context, tenant history.TenantID) error {
	response, err := method.api.Operator.PurgeMove(ctx, &cellshiftv1.MoveRequest{Tenant: tenant.String()})
	if err != nil {
		return err
	}
	return method.waitForPhase(ctx, response.GetMove(), cellshiftv1.Phase_PHASE_DONE)
}

func (method *cellshiftMethod) changeOwner(ctx context.Context, tenant history.TenantID,
	call func(context.Context, *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error)) error {
	method.run.experiment.RecordRequest(time.Now())
	response, err := call(ctx, &cellshiftv1.MoveRequest{Tenant: tenant.String()})
	if err != nil {
		return err
	}
	return method.waitForPhase(ctx, response.GetMove(), cellshiftv1.Phase_PHASE_MOVED)
}

func (method *cellshiftMethod) setPaused(ctx context.Context, tenant history.TenantID, isPaused bool) error {
	call := method.api.Operator.ResumeMove
	if isPaused {
		call = method.api.Operator.PauseMove
	}
	_, err := call(ctx, &cellshiftv1.MoveRequest{Tenant: tenant.String()})
	return err
}

func (method *cellshiftMethod) restartProxies(ctx context.Context) error {
	var restarts errgroup.Group
	cluster := method.run.cluster
	for _, node := range cluster.ListNodes(local.RoleRouter) {
		restarts.Go(func() error {
			return errors.Join(cluster.GetProcess(node.Name).Kill(ctx), cluster.StartNode(ctx, node))
		})
	}
	return restarts.Wait()
}

// waitForPhase reopens the stream when it ends, as it does if its controller stalls.
func (method *cellshiftMethod) waitForPhase(ctx context.Context, started *cellshiftv1.Move, phase cellshiftv1.Phase) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		stream, err := method.api.Operator.WatchMove(ctx, &cellshiftv1.MoveRequest{Tenant: started.GetTenant()})
		if err != nil {
			return err
		}
		for stream.Receive() {
			move := stream.Msg().GetMove()
			if move.GetId() != started.GetId() {
				continue
			}
			method.recordMove(move)
			switch move.GetPhase() {
			case phase:
				return nil
			case cellshiftv1.Phase_PHASE_ABORTED, cellshiftv1.Phase_PHASE_FAILED:
				return fmt.Errorf("move ended at %v: %s", move.GetPhase(), move.GetError())
			}
			if phase == cellshiftv1.Phase_PHASE_DONE && move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED && move.GetError() != "" {
				return fmt.Errorf("the purge failed: %s", move.GetError())
			}
			method.progressLog.Do(func() {
				progress := move.GetProgress()
				slog.Info("move in progress", "tenant", move.GetTenant(), "phase", move.GetPhase(), "rows_copied", progress.GetRowsCopied(),
					"chunks_verified", progress.GetChunksVerified(), "chunks_audited", move.GetReverse().GetProgress().GetChunksAudited(), "rows_deleted", progress.GetRowsDeleted(),
					"streams", progress.GetStreams(), "lag_ms", int(progress.GetLagMs()), "waiting_for", move.GetWaitingFor())
			})
		}
		slog.Warn("the stream of move updates ended", "error", errors.Join(stream.Err(), stream.Close()))
		sleep(ctx, reconnectDelay)
	}
}

func (method *cellshiftMethod) recordMove(move *cellshiftv1.Move) {
	method.mutex.Lock()
	defer method.mutex.Unlock()
	method.retainedWALBytes = max(method.retainedWALBytes, move.GetProgress().GetRetainedWalBytes())
	if move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED && move.GetOptions().GetCutover() == cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO {
		method.run.experiment.RecordAutomaticRequest(move)
	}
	if index := slices.IndexFunc(method.moves, func(known *cellshiftv1.Move) bool { return known.GetId() == move.GetId() }); index >= 0 {
		method.moves[index] = move
	} else {
		method.moves = append(method.moves, move)
	}
}

// addFigures adds the movers' peak memory, and what Cellshift reports about itself.
func (method *cellshiftMethod) addFigures(context.Context) error {
	figures, cluster := method.run.figures, method.run.cluster
	for _, node := range cluster.ListNodes(local.RoleMover) {
		mover, findError := procfs.NewProc(cluster.GetProcess(node.Name).GetPID())
		status, statusError := mover.NewStatus()
		stat, statError := mover.Stat()
		if err := errors.Join(findError, statusError, statError); err != nil {
			return fmt.Errorf("read the resource usage of %s: %w", node.Name, err)
		}
		figures["mover_peak_rss_mb"] = max(figures["mover_peak_rss_mb"], float64(status.VmHWM)/humanize.MByte)
		figures["mover_cpu_seconds"] += stat.CPUTime()
	}
	figures["retained_wal_max_mb"] = float64(method.retainedWALBytes) / humanize.MByte
	figures.AddAttempts(method.moves)
	if len(method.moves) > 0 {
		changes := method.moves[0].GetPhaseChanges()
		for index := 1; index < len(changes); index++ {
			phase := strings.ToLower(changes[index-1].GetPhase().String())
			figures[phase+"_seconds"] += changes[index].GetTime().AsTime().Sub(changes[index-1].GetTime().AsTime()).Seconds()
		}
	}
	return method.saveMoves()
}

// saveMoves writes moves.jsonl, which has the timeline of every cutover attempt.
func (method *cellshiftMethod) saveMoves() error {
	var content []byte
	for _, move := range method.moves {
		move.Progress.Tables = nil
		line, err := protojson.Marshal(move)
		if err != nil {
			return fmt.Errorf("encode move: %w", err)
		}
		content = append(append(content, line...), '\n')
	}
	return os.WriteFile(filepath.Join(method.run.outputDirectory, "moves.jsonl"), content, 0o644)
}

func (method *cellshiftMethod) close() {
	if method.api != nil {
		method.api.Close()
	}
}
