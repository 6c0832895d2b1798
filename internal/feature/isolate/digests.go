package isolate

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// digestTable has the digests of another database's rows.
const (
	digestTable          = "pg_temp.cellshift_source_row"
	createDigestTableSQL = "CREATE TABLE " + digestTable + " (digest text)"
)

func getDigestSQL(textSQL string) string {
	return "sha256(convert_to(" + textSQL + ", getdatabaseencoding()))::text"
}

// copyDigests adds to the writer's digestTable the digest of textSQL for each of the reader's rows of fromSQL.
func copyDigests(ctx context.Context, reader, writer *pgx.Conn, textSQL, fromSQL string) error {
	return rowSelection{digestTable, "digest", "(SELECT " + getDigestSQL(textSQL) + " FROM " + fromSQL + ") AS digests(digest)"}.copyRows(ctx, reader, writer)
}

// getDigestLookupSQL returns the condition that digestTable has the digest of textSQL.
func getDigestLookupSQL(textSQL string) string {
	return "EXISTS (SELECT FROM " + digestTable + " WHERE digest = " + getDigestSQL(textSQL) + ")"
}
