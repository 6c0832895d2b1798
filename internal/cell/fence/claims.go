package fence

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// CountClaimsSQL must be the last statement of a transaction that has run GetLockClaimsSQL.
const CountClaimsSQL = "SELECT cellshift.count_claims()"

// GetLockClaimsSQL returns the statement that must precede a transaction's search for the rows that name its
// new parent keys. hasDanglingRows means that it also writes such rows, which other movers must find.
func GetLockClaimsSQL(hasDanglingRows bool) string {
	return "SELECT cellshift.lock_claims(" + formatBoolean(hasDanglingRows) + ")"
}

// ClaimColumns are the columns of cellshift.detached_parent that make a record a claim.
const ClaimColumns = "claim, digest_range, key_space, integer_key"

// GetClaimValuesSQL returns the values of ClaimColumns for the expression key, a value of link's parent column.
func GetClaimValuesSQL(link *tenancy.ParentLink, key string) string {
	return formatClaimValues(link, key, false)
}

// GetDeletedClaimValuesSQL is GetClaimValuesSQL for the key of a row that the transaction has deleted. It waits for fewer transactions.
func GetDeletedClaimValuesSQL(link *tenancy.ParentLink, key string) string {
	return formatClaimValues(link, key, link.HasUniqueParent())
}

func formatClaimValues(link *tenancy.ParentLink, key string, hasUniqueRow bool) string {
	zonedKey := link.GetKeySpace() + ", NULL::bigint"
	if link.ParentColumn.IsInteger() {
		zonedKey = link.GetKeySpace() + ", (" + key + ")::bigint"
	}
	return fmt.Sprintf("cellshift.create_claim(%s), cellshift.begin_claim(%s, %s, %t), %s", link.GetKeyHashExpression(key), link.GetKeyDigestExpression(key), zonedKey, hasUniqueRow, zonedKey)
}

// GetReleasedPredicate is true if the row of cellshift.released_key called alias is for the expression key.
func GetReleasedPredicate(link *tenancy.ParentLink, alias, key string) string {
	return pg.FormatSQL("@alias@.key_hash = @hash@ AND (@alias@.key_digest <> @digest@) IS NOT TRUE", pg.Operands{
		"alias": alias, "hash": link.GetKeyHashExpression(key), "digest": link.GetKeyDigestExpression(key),
	})
}

// addClaimDigests adds the digest to each recorded key that format version 2 has claimed by its hash alone.
func addClaimDigests(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema) error {
	const lacksDigest = "claim IS NOT NULL AND upper_inf(digest_range)"
	var relations []string
	if err := conn.QueryRow(ctx, "SELECT array_agg(DISTINCT relation) FROM cellshift.detached_parent WHERE "+lacksDigest).Scan(&relations); err != nil {
		return fmt.Errorf("list the claims without a digest: %w", err)
	}
	for _, table := range schema.Tables {
		if !slices.Contains(relations, table.Name.String()) {
			continue
		}
		for _, link := range listDistinctLinks(table) {
			err := ExecuteDDL(ctx, conn, fmt.Sprintf("UPDATE cellshift.detached_parent SET digest_range = cellshift.get_digest_range(%s) WHERE relation = %s AND parent_column = %s AND %s",
				link.GetKeyDigestExpression("key"), pg.QuoteLiteral(table.Name.String()), pg.QuoteLiteral(link.ParentColumn.Name), lacksDigest))
			if err != nil {
				return fmt.Errorf("add digests to the claims on table %s: %w", table.Name, err)
			}
		}
	}
	return nil
}

// OutdateSnapshots marks the existing snapshots as older than tenant's import. Call it after the wait for
// older writers, since a snapshot from before their commit can show a parent that they have deleted.
func OutdateSnapshots(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	return wrapError("outdate snapshots", tenant, executeSQL(ctx, conn, "SET LOCAL synchronous_commit = off;"+formatCall("count_move", tenant)))
}
