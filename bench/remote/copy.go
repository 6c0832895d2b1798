package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/bench/internal/plaincopy"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const referenceDatabase = "cellshift_plain_copy"

// runPlainCopy times a parallel COPY of the moving tenant into a temporary clone of cell 2's database.
// It runs before `cell add`, because the clone's template must have no other session.
func runPlainCopy(ctx context.Context, config config, dataset *workload.Dataset) error {
	cells := listDSNs("CELL_%d_DSN")
	if len(cells) < 2 {
		return errors.New("copy needs CELL_1_DSN and CELL_2_DSN")
	}
	clone, err := url.Parse(string(cells[1]))
	if err != nil || clone.Scheme == "" {
		return errors.New("CELL_2_DSN must be a URL")
	}
	clone.Path = "/" + referenceDatabase
	conn, err := pgx.Connect(ctx, string(cells[1]))
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	if _, err := conn.Exec(ctx, "CREATE DATABASE "+referenceDatabase+" STRATEGY file_copy TEMPLATE "+pgx.Identifier{conn.Config().Database}.Sanitize()); err != nil {
		return fmt.Errorf("clone the database of cell 2: %w", err)
	}
	start := time.Now()
	err = plaincopy.Copier{Dataset: dataset, Source: cells[0], Target: domain.DSN(clone.String())}.CopyTenant(ctx, dataset.MovingTenants[0], config.streamCount, "")
	if err == nil {
		_, err = fmt.Printf("streams=%d copy_seconds=%.1f\n", config.streamCount, time.Since(start).Seconds())
	}
	_, dropError := conn.Exec(ctx, "DROP DATABASE "+referenceDatabase+" WITH (FORCE)")
	return errors.Join(err, dropError)
}
