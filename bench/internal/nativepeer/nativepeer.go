// Package nativepeer has the parts of a move by logical replication and PgBouncer that several benchmarks use.
package nativepeer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/bench/internal/plaincopy"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
)

// PoolerDatabase is the name under which clients reach the tenant's database through PgBouncer.
const PoolerDatabase = "app"

// CellDatabases are the names under which clients reach each cell, whichever owns the tenant.
var CellDatabases = [2]string{"source", "target"}

// PoolerConfiguration describes a PgBouncer in front of two cells.
type PoolerConfiguration struct {
	// Servers has each cell's host, port and dbname, as keywords and values.
	Servers                            [2]string
	Owner                              history.CellIndex // Of the tenant.
	ListenAddress, AuthFile, AdminUser string
	ListenPort, PoolSize               int
}

// FormatFile returns the content of pgbouncer.ini.
func (configuration PoolerConfiguration) FormatFile() string {
	return fmt.Sprintf(`[databases]
%s = %s
%s = %s
%s = %s
[pgbouncer]
listen_addr = %s
listen_port = %d
unix_socket_dir =
auth_type = scram-sha-256
auth_file = %s
admin_users = %s
pool_mode = transaction
default_pool_size = %d
max_client_conn = 1000
; RELOAD interrupts logins in progress, which count as failures. The default delay is 15 s.
server_login_retry = 0
log_connections = 0
log_disconnections = 0
`, PoolerDatabase, configuration.Servers[configuration.Owner], CellDatabases[0], configuration.Servers[0], CellDatabases[1], configuration.Servers[1],
		configuration.ListenAddress, configuration.ListenPort, configuration.AuthFile, configuration.AdminUser, configuration.PoolSize)
}

// GetReplicationName names the tenant's publication, subscription and slot.
func GetReplicationName(tenant history.TenantID) string { return "tenant_" + tenant.String() }

// GetPublicationSQL returns the statement that publishes the tenant's rows.
func GetPublicationSQL(tableNames []string, tenant history.TenantID) string {
	var tables []string
	for _, name := range tableNames {
		tables = append(tables, fmt.Sprintf("%s WHERE (%s)", name, plaincopy.GetRowFilter(name, tenant)))
	}
	return fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE %s", GetReplicationName(tenant), strings.Join(tables, ", "))
}

// GetSubscriptionSQL returns the statement that subscribes to the tenant's rows on publisher. With origin = none, replication can run in both directions.
func GetSubscriptionSQL(tenant history.TenantID, publisher domain.DSN, options string) string {
	return fmt.Sprintf("CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %[1]s WITH (binary = true, origin = none, synchronous_commit = off, %[3]s)",
		GetReplicationName(tenant), pg.QuoteLiteral(publisher), options)
}

// CheckSynchronized fails while the tenant's subscription is still copying a table.
func CheckSynchronized(ctx context.Context, subscriber *pgx.Conn, tenant history.TenantID) error {
	var pendingCount int
	err := subscriber.QueryRow(ctx, `SELECT count(*) FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid
		WHERE subname = $1 AND srsubstate <> 'r'`, GetReplicationName(tenant)).Scan(&pendingCount)
	if pendingCount > 0 {
		return fmt.Errorf("%d tables are not synchronized", pendingCount)
	}
	return err
}

// Marker observes replication from outside. It is the column updated_at of a tenant's root row, which the checker ignores.
type Marker struct {
	Tenant         history.TenantID
	Source, Target *pgx.Conn
}

// WriteValue commits a new value on the source.
func (marker *Marker) WriteValue(ctx context.Context) (value time.Time, err error) {
	err = marker.Source.QueryRow(ctx, "UPDATE organizations SET updated_at = clock_timestamp() WHERE id = $1 RETURNING updated_at", int64(marker.Tenant)).Scan(&value)
	return value, err
}

// ReadValue returns the target's value, or the zero time until the root row has been copied.
func (marker *Marker) ReadValue(ctx context.Context) (value time.Time, err error) {
	err = marker.Target.QueryRow(ctx, "SELECT updated_at FROM organizations WHERE id = $1", int64(marker.Tenant)).Scan(&value)
	if errors.Is(err, pgx.ErrNoRows) {
		return time.Time{}, nil
	}
	return value, err
}

// WaitForReplication writes a value, and polls until the target has it.
func (marker *Marker) WaitForReplication(ctx context.Context, pollInterval time.Duration) error {
	value, err := marker.WriteValue(ctx)
	for applied := (time.Time{}); err == nil && applied.Before(value); {
		time.Sleep(pollInterval)
		applied, err = marker.ReadValue(ctx)
	}
	return err
}

// CutOver holds the clients of each PgBouncer until the marker's target is durably current, and then sends them
// to the server of that PgBouncer's configuration file. It exchanges the marker's source and target.
func CutOver(ctx context.Context, consoles []*pgconn.PgConn, marker *Marker) error {
	if err := RunOnConsoles(ctx, consoles, "PAUSE "+PoolerDatabase); err != nil {
		return fmt.Errorf("pause PgBouncer: %w", err)
	}
	var group errgroup.Group
	group.Go(func() error { return RunOnConsoles(ctx, consoles, "RELOAD") })
	err := marker.WaitForReplication(ctx, 0)
	if err == nil {
		_, err = marker.Target.Exec(ctx, plaincopy.FlushSQL)
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	marker.Source, marker.Target = marker.Target, marker.Source
	return RunOnConsoles(ctx, consoles, "RESUME "+PoolerDatabase)
}

// RunOnConsoles sends command to every PgBouncer at once.
func RunOnConsoles(ctx context.Context, consoles []*pgconn.PgConn, command string) error {
	var group errgroup.Group
	for _, console := range consoles {
		group.Go(func() error { return console.Exec(ctx, command).Close() })
	}
	return group.Wait()
}
