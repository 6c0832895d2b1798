package tenancy

import (
	"slices"
	"strings"
)

var migrationTableNames = strings.Fields(`schema_migrations ar_internal_metadata alembic_version django_migrations
		flyway_schema_history databasechangelog databasechangeloglock goose_db_version knex_migrations
		knex_migrations_lock _prisma_migrations _sqlx_migrations sequelize_meta _efmigrations_history`)

// IsMigrationHistory reports that a known migration tool keeps its state in the table called name.
func IsMigrationHistory(name string) bool {
	return slices.ContainsFunc(migrationTableNames, func(known string) bool { return foldName(known) == foldName(name) })
}
