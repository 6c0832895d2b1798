package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/local/history"
)

const (
	connectTimeout         = 3 * time.Second
	statementCacheCapacity = 4096 // Holds every statement of 400 tables.
)

// session holds one client's connections and cached routes.
type session struct {
	group       *Group
	connections []*pgx.Conn // By index in Clients.DSNs; opened on demand.
	routerIndex int
	namedTenant history.TenantID // What the router connection is set to; 0 if nothing.
	routes      map[history.TenantID]int
}

func newSession(group *Group, clientIndex int) *session {
	return &session{
		group:       group,
		connections: make([]*pgx.Conn, len(group.clients.DSNs)),
		routerIndex: clientIndex % len(group.clients.DSNs),
		routes:      map[history.TenantID]int{},
	}
}

func (session *session) getDSNIndex(tenant history.TenantID) int {
	if access := session.group.clients.Access; access == AccessRouter || access == AccessProxy {
		return session.routerIndex
	}
	if index, isCached := session.routes[tenant]; isCached {
		return index
	}
	return int(session.group.traffic.dataset.tenants[tenant].cell)
}

// prepareConnection returns a connection that is ready for the statements of tenant.
func (session *session) prepareConnection(ctx context.Context, tenant history.TenantID) (*pgx.Conn, error) {
	index := session.getDSNIndex(tenant)
	if index >= len(session.connections) {
		return nil, fmt.Errorf("Clients.DSNs has no element for cell %d of tenant %d", index, tenant)
	}
	if conn := session.connections[index]; conn == nil || conn.IsClosed() {
		if err := session.openConnection(ctx, index); err != nil {
			return nil, err
		}
	}
	conn := session.connections[index]
	if session.group.clients.Access == AccessRouter && session.namedTenant != tenant {
		session.namedTenant = 0
		if _, err := conn.Exec(ctx, "SET cellshift.tenant = '"+tenant.String()+"'"); err != nil {
			return nil, fmt.Errorf("name tenant %d: %w", tenant, err)
		}
		session.namedTenant = tenant
	}
	return conn, nil
}

func (session *session) openConnection(ctx context.Context, index int) error {
	clients := session.group.clients
	config, err := pgx.ParseConfig(string(clients.DSNs[index]))
	if err != nil {
		return errInvalidDSN
	}
	if clients.Access == AccessRouter {
		config.RuntimeParams["cellshift.session_tenant"] = "on"
	}
	config.ConnectTimeout, config.StatementCacheCapacity = connectTimeout, statementCacheCapacity
	session.namedTenant = 0
	if clients.Access == AccessRouter && len(clients.Tenants) == 1 {
		session.namedTenant = clients.Tenants[0]
		config.RuntimeParams["options"] += " -c cellshift.tenant=" + session.namedTenant.String()
	}
	session.connections[index], err = pgx.ConnectConfig(ctx, config)
	return err
}

// recoverFromError moves on to the next router after a lost connection, and to the
// next cell after a refusal.
func (session *session) recoverFromError(ctx context.Context, tenant history.TenantID, code history.ErrorCode) {
	index := session.getDSNIndex(tenant)
	if index >= len(session.connections) {
		return
	}
	conn, nextIndex := session.connections[index], (index+1)%len(session.connections)
	if conn != nil && conn.PgConn().TxStatus() != 'I' {
		_ = conn.Close(ctx) // The socket is closed in every case.
	}
	switch access := session.group.clients.Access; {
	case access == AccessRouter && (conn == nil || conn.IsClosed()):
		session.routerIndex = nextIndex
	case access == AccessDirect && code.String() == pgerrcode.SerializationFailure:
		session.routes[tenant] = nextIndex
	}
}

func (session *session) close() {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	for _, conn := range session.connections {
		if conn != nil {
			_ = conn.Close(ctx) // The socket is closed in every case.
		}
	}
}
