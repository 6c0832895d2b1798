package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/bench/internal/nativepeer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

// peerDatabase is a second database, without a fence, on the servers of the first two cells.
const peerDatabase = "native_peer"

// maxPeerInterval shortens -interval, since the peer has no audit that must end between two cutovers.
const maxPeerInterval = 4 * time.Second

// peer moves a tenant by logical replication in both directions, and by PgBouncer's PAUSE and RESUME.
type peer struct {
	config             config
	dataset            *workload.Dataset
	adminDSNs, appDSNs []domain.DSN
	marker             nativepeer.Marker
	consoles           []*pgconn.PgConn
}

// measurePeer runs the load and the cutovers of config, and checks the history. It creates and drops peerDatabase.
func measurePeer(ctx context.Context, config config) (_ measure.Figures, err error) {
	config.hasNativeSchema = true
	peer := &peer{config: config, dataset: newDataset(config, 2)}
	defer func() { err = errors.Join(err, peer.dropDatabases(ctx)) }()
	if err := peer.createDatabases(ctx); err != nil {
		return nil, fmt.Errorf("create the peer's databases: %w", err)
	}
	if err := peer.startReplication(ctx); err != nil {
		return nil, fmt.Errorf("start the peer's replication: %w", err)
	}
	traffic, err := workload.NewTraffic(peer.dataset, config.historyDirectory)
	if err != nil {
		return nil, err
	}
	if err := peer.connectPoolers(ctx); err != nil {
		return nil, err
	}
	var clients [3]workload.Clients
	for index, database := range []string{nativepeer.PoolerDatabase, nativepeer.CellDatabases[0], nativepeer.CellDatabases[1]} {
		clients[index].Access = workload.AccessProxy
		if clients[index].DSNs, err = listPoolerDSNs(config, database); err != nil {
			return nil, err
		}
		for position := range clients[index].DSNs {
			clients[index].DSNs[position] += "&default_query_exec_mode=exec" // PgBouncer pools named statements only since 1.21.
		}
	}
	measured, err := runExperiment(ctx, traffic, config.getLoad(peer.dataset, clients[0], [2]workload.Clients(clients[1:])), config.getTimelinePath("peer"),
		func(experiment *measure.Experiment) error { return peer.runCutovers(ctx, experiment) })
	if err != nil {
		return nil, err
	}
	report, err := traffic.Check(ctx, peer.appDSNs)
	if err != nil {
		return nil, err
	}
	return measured.figures, errors.Join(report.GetError(), checkTargetWasUsed(measured.experiment))
}

// checkTargetWasUsed detects a RELOAD that has failed, which PgBouncer only logs. The history is then still right.
func checkTargetWasUsed(experiment *measure.Experiment) error {
	isUsed := len(experiment.Periods) == 0
	err := experiment.Log.ForEach(func(operation history.Operation) {
		isUsed = isUsed || operation.Group == experiment.Clients.Index && operation.IsShortWrite() && operation.Found && operation.Cell == measure.TargetCell
	})
	if err == nil && !isUsed {
		return errors.New("the peer's cutovers sent no write to cell 2: -pooler-directory must be that of `remote pooler`")
	}
	return err
}

func (peer *peer) createDatabases(ctx context.Context) error {
	admins, apps := listDSNs("CELL_%d_DSN"), listDSNs("CELL_%d_APP_DSN")
	for index := range 2 {
		admin, adminErr := url.Parse(string(admins[index]))
		app, appErr := url.Parse(string(apps[index]))
		if adminErr != nil || appErr != nil {
			return errors.New("CELL_n_DSN and CELL_n_APP_DSN must be URLs")
		}
		if err := harness.ExecuteSQL(ctx, admins[index], "CREATE DATABASE "+peerDatabase+" OWNER "+pgx.Identifier{app.User.Username()}.Sanitize()); err != nil {
			return err
		}
		admin.Path, app.Path = "/"+peerDatabase, "/"+peerDatabase
		peer.adminDSNs, peer.appDSNs = append(peer.adminDSNs, domain.DSN(admin.String())), append(peer.appDSNs, domain.DSN(app.String()))
	}
	return peer.dataset.Seed(ctx, peer.appDSNs)
}

func (peer *peer) startReplication(ctx context.Context) (err error) {
	marker := &peer.marker
	marker.Tenant = peer.dataset.MovingTenants[0]
	for index, conn := range []**pgx.Conn{&marker.Source, &marker.Target} {
		*conn, err = pgx.Connect(ctx, string(peer.adminDSNs[index]))
		if err != nil {
			return err
		}
		if _, err := (*conn).Exec(ctx, nativepeer.GetPublicationSQL(peer.dataset.GetTableNames(), marker.Tenant)); err != nil {
			return err
		}
	}
	if _, err := marker.Target.Exec(ctx, nativepeer.GetSubscriptionSQL(marker.Tenant, peer.adminDSNs[0], "copy_data = true")); err != nil {
		return err
	}
	if err := process.WaitUntil(ctx, func() error { return nativepeer.CheckSynchronized(ctx, marker.Target, marker.Tenant) }); err != nil {
		return err
	}
	_, err = marker.Source.Exec(ctx, nativepeer.GetSubscriptionSQL(marker.Tenant, peer.adminDSNs[1], "copy_data = false"))
	return err
}

// connectPoolers points each PgBouncer at the first cell.
func (peer *peer) connectPoolers(ctx context.Context) error {
	consoleDSNs, err := listPoolerDSNs(peer.config, "pgbouncer")
	if err != nil {
		return err
	}
	for _, dsn := range consoleDSNs {
		console, err := pgconn.Connect(ctx, string(dsn))
		if err != nil {
			return fmt.Errorf("connect to PgBouncer, which `remote pooler` starts on each router's machine: %w", err)
		}
		peer.consoles = append(peer.consoles, console)
	}
	return errors.Join(peer.selectServer(ctx, measure.SourceCell), nativepeer.RunOnConsoles(ctx, peer.consoles, "RELOAD"))
}

// selectServer makes the next RELOAD choose owner.
func (peer *peer) selectServer(ctx context.Context, owner history.CellIndex) error {
	return nativepeer.RunOnConsoles(ctx, peer.consoles, "SET conffile = "+pg.QuoteLiteral(getPoolerFile(peer.config, owner)))
}

func (peer *peer) runCutovers(ctx context.Context, experiment *measure.Experiment) error {
	owner := measure.SourceCell
	for range peer.config.moveCount {
		owner ^= 1
		if err := errors.Join(pg.Sleep(ctx, min(peer.config.moveInterval, maxPeerInterval)-stallWindow), peer.selectServer(ctx, owner)); err != nil {
			return err
		}
		experiment.RecordRequest(time.Now())
		if err := nativepeer.CutOver(ctx, peer.consoles, &peer.marker); err != nil {
			return err
		}
		experiment.RecordEvent(time.Now(), "flip")
		experiment.Log.RecordMove(peer.marker.Tenant, owner)
		experiment.Finish(ctx, stallWindow)
	}
	return nil
}

func (peer *peer) dropDatabases(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	for _, console := range peer.consoles {
		err = errors.Join(err, console.Close(ctx))
	}
	for _, dsn := range peer.adminDSNs {
		err = errors.Join(err, harness.ExecuteSQL(ctx, dsn, "DROP SUBSCRIPTION IF EXISTS "+nativepeer.GetReplicationName(peer.marker.Tenant)))
	}
	for _, dsn := range listDSNs("CELL_%d_DSN")[:len(peer.adminDSNs)] {
		err = errors.Join(err, harness.ExecuteSQL(ctx, dsn, "DROP DATABASE "+peerDatabase+" WITH (FORCE)"))
	}
	return err
}
