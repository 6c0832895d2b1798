package fence

import (
	"context"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// executeSQL sends sql, which may have several statements, in one round trip. Without BEGIN
// they are one transaction, which a paused client cannot leave open.
func executeSQL(ctx context.Context, conn *pgx.Conn, sql string) error {
	return conn.PgConn().Exec(ctx, sql).Close()
}

// formatCall returns a call of an SQL function whose first parameter is the tenant.
func formatCall(function string, tenant domain.TenantKey, arguments ...string) string {
	return "SELECT cellshift." + function + "(" + strings.Join(append([]string{pg.QuoteLiteral(tenant)}, arguments...), ", ") + ")"
}

func formatInteger[Integer ~int64 | ~uint32](value Integer) string {
	return strconv.FormatInt(int64(value), 10)
}

func formatBoolean(value bool) string { return strconv.FormatBool(value) }

// formatList returns the formatted items, separated by commas.
func formatList[Item any](items []Item, format func(Item) string) string {
	return strings.Join(sliceutil.Map(items, format), ", ")
}

func quoteOIDs(relations []uint32) string {
	return pg.QuoteArray(sliceutil.Map(relations, formatInteger))
}
