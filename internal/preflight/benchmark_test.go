package preflight

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/feature/idrange/idrangetest"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// BenchmarkMoveSetup times the steps of a move that read all 400 tables but copy nothing.
func BenchmarkMoveSetup(b *testing.B) {
	for _, rowCount := range []int64{20_000, 4_000_000} {
		b.Run(fmt.Sprintf("rows=%d", rowCount), func(b *testing.B) {
			neighbours := workload.Neighbours{TenantCount: 200, RowCount: max(100_000, rowCount/2)}
			dataset := workload.NewDataset(workload.Options{TableCount: 400, MovingRowCount: rowCount, MovingTenantCount: 1, Neighbours: []workload.Neighbours{neighbours, neighbours}})
			source, target := pgtest.NewDatabase(b), pgtest.NewDatabase(b)
			require.NoError(b, dataset.Seed(b.Context(), []domain.DSN{source.AppDSN, target.AppDSN}))
			config, err := tenancy.Parse(append(dataset.GetTenancyFile(), "unguarded_roles: [app]\n"...))
			require.NoError(b, err)
			request := testRequest{Source: source.AdminDSN, Target: target.AdminDSN, Request: Request{Tenant: "1", SourceName: "a", TargetName: "b",
				SourceSchema: installFence(b, config, "a", source.AdminDSN), TargetSchema: installFence(b, config, "b", target.AdminDSN)}}
			store, cells := &idrangetest.Store{}, map[domain.CellName]domain.DSN{"a": request.Source, "b": request.Target}

			b.Run("preflight", func(b *testing.B) {
				for b.Loop() {
					plan := runPlan(b, request)
					require.NoError(b, GetBlockingError(plan))
					b.ReportMetric(float64(plan.Rows), "estimated-rows")
				}
			})
			b.Run("prepare-sequences", func(b *testing.B) {
				from, to := request.SourceName, request.TargetName
				for b.Loop() {
					// Alternating directions make every call replace all shares.
					require.NoError(b, idrange.PrepareMove(b.Context(), store, from, to, cells, request.SourceSchema))
					from, to = to, from
				}
			})
			b.Run("assign-shares", func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, idrange.AssignIDRanges(b.Context(), store, "a", cells, request.SourceSchema))
				}
			})
			b.Run("check-order", func(b *testing.B) {
				conn, otherConn := pgtest.Connect(b, request.Source), pgtest.Connect(b, request.Source)
				for b.Loop() {
					require.NoError(b, idrange.CheckOrder(b.Context(), conn, otherConn, nil))
				}
			})
		})
	}
}
