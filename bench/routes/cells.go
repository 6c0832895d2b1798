package main

import (
	"context"
	"fmt"
	"net/url"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	tenancyFile      = "root: {table: public.organizations, key: id}\nsign_up_cells: [\"*\"]\n"
	setUpConcurrency = 4
)

func getCellName(index int) string {
	return fmt.Sprintf("cell_%d", index)
}

func (b *benchmark) getCellDSN(index int) (domain.DSN, error) {
	dsn, err := url.Parse(string(b.cluster.GetAdminDSN(1 + index%b.serverCount)))
	if err != nil {
		return "", fmt.Errorf("the DSN of cell %d is not a URL", index)
	}
	dsn.Path = "/" + getCellName(index)
	return domain.DSN(dsn.String()), nil
}

func useDatabase(ctx context.Context, dsn domain.DSN, work func(*pgx.Conn) error) error {
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	return work(conn)
}

func executeSQL(ctx context.Context, dsn domain.DSN, sql string) error {
	return useDatabase(ctx, dsn, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql)
		return err
	})
}

// registerCells puts tenant n on cell n modulo cellCount, and waits until every cell has a fence row for every tenant.
func (b *benchmark) registerCells(ctx context.Context) error {
	if _, err := b.client.Operator.ApplyTenancy(ctx, &cellshiftv1.ApplyTenancyRequest{File: []byte(tenancyFile)}); err != nil {
		return err
	}
	if err := b.forEachCell(ctx, b.addCell); err != nil {
		return err
	}
	return b.forEachCell(ctx, func(ctx context.Context, _ int, dsn domain.DSN) error {
		return useDatabase(ctx, dsn, func(conn *pgx.Conn) error {
			return process.WaitUntil(ctx, func() error {
				var rowCount int
				if err := conn.QueryRow(ctx, `SELECT count(*) FROM cellshift.ownership`).Scan(&rowCount); err != nil || rowCount == b.tenantCount {
					return err
				}
				return fmt.Errorf("a cell has %d fence rows, expected %d", rowCount, b.tenantCount)
			})
		})
	})
}

func (b *benchmark) forEachCell(ctx context.Context, work func(ctx context.Context, index int, dsn domain.DSN) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setUpConcurrency)
	for index := range b.cellCount {
		group.Go(func() error {
			dsn, err := b.getCellDSN(index)
			if err != nil {
				return err
			}
			return work(ctx, index, dsn)
		})
	}
	return group.Wait()
}

func (b *benchmark) addCell(ctx context.Context, index int, dsn domain.DSN) error {
	if err := executeSQL(ctx, b.cluster.GetAdminDSN(1+index%b.serverCount), "CREATE DATABASE "+getCellName(index)); err != nil {
		return err
	}
	if err := executeSQL(ctx, dsn, fmt.Sprintf(`CREATE TABLE public.organizations (id bigint PRIMARY KEY);
		INSERT INTO public.organizations SELECT generate_series(%d, %d, %d)`, index, b.tenantCount-1, b.cellCount)); err != nil {
		return err
	}
	_, err := b.client.Operator.AddCell(ctx, &cellshiftv1.AddCellRequest{Name: getCellName(index), Dsn: string(dsn)})
	return err
}
