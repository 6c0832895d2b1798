// Package schemadiff finds the differences between two cells that change what a client reads or may write: access
// rules, expressions, constraints, triggers, views, functions, types, roles and settings. It also finds the indexes that the target lacks.
// tenancy.CompareSchemas
// finds those that prevent a copy.
package schemadiff

import (
	"context"
	_ "embed" // definitions.sql
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

//go:embed definitions.sql
var definitionsSQL string

// Printing a definition locks its table. The timeout is below deadlock_timeout, so that a migration is not chosen as a deadlock's victim.
const beginReadSQL = `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL search_path = pg_catalog; SET LOCAL lock_timeout = '500ms'`

const (
	databaseObject   = "database"
	settingPrefix    = "setting "
	indexPrefix      = "index "
	constraintPrefix = "constraint "
)

// Cell is one side of a comparison.
type Cell struct {
	Name   domain.CellName
	Pool   *pg.Pool
	Schema *tenancy.Schema
}

// definition is a row of definitions.sql, which describes the fields.
type definition struct {
	Object, Property, Grantee, Value string
	Form                             form
	Context, SQL                     string
}

// properties maps the names of one object's properties to their definitions. The empty name has the object itself.
type properties map[string]definition

// snapshot has the definitions of one cell, by object.
type snapshot struct {
	objects map[string]properties
	// adminRole is Cellshift's role, whose privileges and settings no client has.
	adminRole string
}

func readSnapshot(ctx context.Context, cell Cell) (*snapshot, error) {
	result := &snapshot{objects: map[string]properties{}}
	var definitions []definition
	err := cell.Pool.Use(ctx, func(conn *pgx.Conn) error {
		result.adminRole = conn.Config().User
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: beginReadSQL}, func(pgx.Tx) (err error) {
			rows, _ := conn.Query(ctx, definitionsSQL, listLocalOIDs(cell.Schema), catalog.DeferredIndexMarker) // CollectRows returns the error.
			definitions, err = pgx.CollectRows(rows, pgx.RowToStructByPos[definition])
			return err
		})
	})
	if err != nil {
		return nil, fmt.Errorf("read the definitions of cell %s: %w", cell.Name, err)
	}
	defaults, err := readDefaultSettings(ctx, cell.Pool, definitions)
	if err != nil {
		return nil, fmt.Errorf("read the default settings of cell %s: %w", cell.Name, err)
	}
	for _, current := range slices.Concat(definitions, defaults) {
		if name, isSetting := strings.CutPrefix(current.Property, settingPrefix); isSetting && !affectsResults(name) {
			continue
		}
		if result.objects[current.Object] == nil {
			result.objects[current.Object] = properties{}
		}
		result.objects[current.Object][current.Property] = current
	}
	return result, nil
}

func listLocalOIDs(schema *tenancy.Schema) []uint32 {
	oids := []uint32{}
	for _, table := range schema.Tables {
		if table.Kind == tenancy.KindLocal {
			oids = append(oids, table.OID)
		}
	}
	return oids
}
