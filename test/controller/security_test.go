package controller_test

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/test/testcluster"
)

func newClient(t *testing.T, config apiclient.Config) *apiclient.Client {
	client, err := apiclient.New(config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func getWatchJobsCode(t *testing.T, client *apiclient.Client) connect.Code {
	stream, err := client.Work.WatchJobs(t.Context(), &cellshiftv1.WatchJobsRequest{Mover: "mover-1"})
	if err == nil {
		require.False(t, stream.Receive())
		err = stream.Err()
		require.NoError(t, stream.Close())
	}
	return connect.CodeOf(err)
}

func TestOnlyTheMoverTokenReceivesPasswords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), func(options *local.Options) {
		options.Environment = map[local.Role][]string{
			local.RoleController: {"CELLSHIFT_READ_TOKEN=read", "CELLSHIFT_MOVER_TOKEN=mover"},
			local.RoleMover:      {"CELLSHIFT_TOKEN=mover"},
			local.RoleRouter:     {"CELLSHIFT_TOKEN=read"},
		}
	})
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	require.NoError(t, insertNote(t.Context(), c.GetAppDSN(2), "1"))
	const allowed = connect.Code(0)
	denied, unknown := connect.CodePermissionDenied, connect.CodeUnauthenticated
	for token, expected := range map[string][3]connect.Code{
		"": {unknown, unknown, unknown}, "wrong": {unknown, unknown, unknown},
		"read": {allowed, allowed, denied}, "mover": {allowed, denied, denied}, c.Token: {allowed, allowed, allowed},
	} {
		client := newClient(t, apiclient.Config{Endpoints: c.GetClientConfig().Endpoints, Token: token})
		_, routeError := client.Routes.GetRoute(t.Context(), &cellshiftv1.GetRouteRequest{Tenant: "1"})
		_, readError := client.Operator.ListCells(t.Context(), &cellshiftv1.ListCellsRequest{})
		_, writeError := client.Operator.UpdateSettings(t.Context(), &cellshiftv1.UpdateSettingsRequest{})
		var actual [3]connect.Code
		for index, err := range []error{routeError, readError, writeError} {
			if err != nil {
				actual[index] = connect.CodeOf(err)
			}
		}
		require.Equal(t, expected, actual, "token %q", token)
		if token != "mover" {
			require.Contains(t, []connect.Code{denied, unknown}, getWatchJobsCode(t, client), "token %q", token)
		}
	}

	dsn, err := url.Parse(string(c.GetAdminDSN(1)))
	require.NoError(t, err)
	password, _ := dsn.User.Password()
	require.NotEmpty(t, password)
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.MustRun("backup", backupFile)
	backup, err := os.ReadFile(backupFile)
	require.NoError(t, err)
	dsn.Path = "/absent"
	audit := c.MustRun("audit", "--json")
	require.Contains(t, audit, "AddCell")
	for _, output := range []string{
		c.Run("cell", "add", "absent", "--dsn", dsn.String()).Stderr, c.Run("cell", "add", "invalid", "--dsn", dsn.String()+"&port=x").Stderr,
		string(backup), audit, c.MustRun("cell", "list", "--json"), c.MustRun("move", "status", "1", "--json"), c.ReadLog("controller-1"), c.ReadLog("mover-1"),
	} {
		require.NotEmpty(t, output)
		require.NotContains(t, output, password)
	}
}

// createCertificate returns a self-signed certificate for loopback and host, which is also its own CA.
func createCertificate(t *testing.T, host string) apiclient.TLSFiles {
	info, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0", host + ":0"}, 1, x509.ExtKeyUsageClientAuth)
	require.NoError(t, err)
	return apiclient.TLSFiles{CA: info.CertFile, Certificate: info.CertFile, Key: info.KeyFile}
}

func TestMutualTLSOnTheAPIAndBetweenPeers(t *testing.T) {
	t.Parallel()
	const memberCount = 3
	ports, err := freeport.Reserve(2 * memberCount)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	files, routerFiles, stranger, directory := createCertificate(t, "controller.test"), createCertificate(t, "router.test"), createCertificate(t, "stranger.test"), t.TempDir()
	var trusted []byte
	for _, path := range []string{files.CA, routerFiles.CA} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		trusted = append(trusted, content...)
	}
	files.CA = filepath.Join(directory, "ca.pem")
	routerFiles.CA, stranger.CA = files.CA, files.CA
	require.NoError(t, os.WriteFile(files.CA, trusted, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	var peers, endpoints []string
	for index := range memberCount {
		endpoints = append(endpoints, freeport.FormatAddress(ports.First+index))
		peers = append(peers, fmt.Sprintf("c%d=https://%s", index, freeport.FormatAddress(ports.First+memberCount+index)))
	}
	start := func(index int, dataDirectory string) process.Handle {
		command := exec.Command(testcluster.GetBinary(t), "controller", "--name", fmt.Sprint("c", index), "--data-dir", filepath.Join(directory, dataDirectory),
			"--listen", endpoints[index], "--peer-listen", freeport.FormatAddress(ports.First+memberCount+index), "--peers", strings.Join(peers, ","),
			"--peer-hosts", "controller.test")
		command.Env = []string{"CELLSHIFT_TOKEN=token", "CELLSHIFT_TLS_CA=" + files.CA, "CELLSHIFT_TLS_CERT=" + files.Certificate, "CELLSHIFT_TLS_KEY=" + files.Key}
		handle := process.NewHandle(filepath.Join(directory, dataDirectory))
		require.NoError(t, handle.Start(command, false))
		t.Cleanup(func() { assert.NoError(t, handle.Kill(context.Background())) })
		return handle
	}
	listMembers := func(endpoint string, files apiclient.TLSFiles) error {
		_, err := newClient(t, apiclient.Config{Endpoints: []string{endpoint}, Token: "token", TLS: files}).Operator.ListMembers(ctx, &cellshiftv1.ListMembersRequest{})
		return err
	}
	first := start(0, "c0")
	start(1, "c1")
	start(2, "c2")
	require.NoError(t, process.WaitUntil(ctx, func() error { return listMembers(endpoints[0], files) }))

	require.NoError(t, listMembers(endpoints[0], routerFiles))
	require.ErrorContains(t, listMembers(endpoints[0], apiclient.TLSFiles{CA: files.CA}), "client certificate is required")
	require.Error(t, listMembers(endpoints[0], stranger))
	require.Error(t, listMembers(endpoints[0], apiclient.TLSFiles{}))
	peerAddress := freeport.FormatAddress(ports.First + memberCount)
	// The peer port completes the handshake only with a controller, and then has no such method.
	require.Equal(t, connect.CodeUnimplemented, connect.CodeOf(listMembers(peerAddress, files)))
	require.ErrorContains(t, listMembers(peerAddress, routerFiles), "no controller is reachable")
	require.ErrorContains(t, listMembers(peerAddress, apiclient.TLSFiles{CA: files.CA}), "no controller is reachable")

	require.NoError(t, first.Kill(ctx))
	start(0, "c0-empty")
	require.NoError(t, process.WaitUntil(ctx, func() error { return listMembers(endpoints[0], files) }))
}

func newExternalEtcdConfig(t *testing.T) *embed.Config {
	ports, err := freeport.Reserve(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	config := embed.NewConfig()
	config.Name, config.Dir, config.ZapLoggerBuilder = "external", t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenClientUrls = types.MustNewURLs([]string{"http://" + freeport.FormatAddress(ports.First)})
	config.ListenPeerUrls = types.MustNewURLs([]string{"http://" + freeport.FormatAddress(ports.First+1)})
	config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	return config
}

func TestControllersUseAnExternalEtcd(t *testing.T) {
	t.Parallel()
	config := newExternalEtcdConfig(t)
	etcd, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(etcd.Close)

	c := startCluster(t, withOneRouter,
		testcluster.WithArguments(local.RoleController, "--data-dir=", "--etcd-endpoints", config.ListenClientUrls[0].String()))
	// Another application's keys advance the revision without an event for the controllers.
	other := v3client.New(etcd.Server)
	var writer sync.WaitGroup
	writer.Go(func() {
		for authority.Sleep(t.Context(), 20*time.Millisecond) {
			_, _ = other.Put(t.Context(), "/other", "value")
		}
	})
	t.Cleanup(writer.Wait)
	c.Kill("controller-1")
	c.Kill("controller-2")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	requireOnlyOwner(t, c, "1", 2)
	requireFailure(t, c, "external etcd", "member", "list")
}
