package infer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/tenancy/infer"
)

func TestInferFollowsConventionsThatTheValuesDoNotRefute(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, rootDDL+`CREATE TABLE users (id int PRIMARY KEY, type text); CREATE TABLE options (id int PRIMARY KEY, type text);
		CREATE TABLE order_statuses (id int PRIMARY KEY); CREATE TABLE alerts (id int PRIMARY KEY, type text);
		CREATE TABLE orders (id int PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations, status_id int, previous_status_id int, color_id int, size_id int,
			team_id int, approved_by_id int, author_id int, root_id int, parcel_id int);
		CREATE TABLE order_parents (order_id int NOT NULL, parent_id int); CREATE TABLE merges (order_from_id int NOT NULL, order_to_id int);
		CREATE TABLE likes (subject_type text, subject_id int);
		INSERT INTO organizations VALUES (1); INSERT INTO users VALUES (1, 'User'), (2, 'Team'); INSERT INTO options VALUES (1, 'OrderColor'), (2, 'OrderSize');
		INSERT INTO order_statuses VALUES (1); INSERT INTO alerts VALUES (1, 'parcel'); INSERT INTO orders VALUES (1, 1, 1, 0, 1, 1, 2, 1, 404, 1, 1);
		INSERT INTO likes SELECT 'Order', 1 FROM generate_series(1, 100000)`)
	file := inferFile(t, database, infer.Options{Root: rootName})
	for column, table := range map[string]string{
		"status_id": "public.order_statuses", "previous_status_id": "public.order_statuses", "color_id": "public.options", "team_id": "public.users",
		"approved_by_id": "public.users", "root_id": "public.orders", "parent_id": "public.orders", "order_to_id": "public.orders",
		// The values name a row of another class, and no row. `parcel` is no class, and the sample can lack a type.
		"size_id": "UNRESOLVED", "author_id": "UNRESOLVED", "parcel_id": "UNRESOLVED", "subject_id": "UNRESOLVED",
	} {
		require.Contains(t, file, "column: "+column+", to: "+table+"}")
	}
}
