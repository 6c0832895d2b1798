package global

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// A move's copy lags behind the owner, so a referential action can remove rows that the owner keeps, and the fence then
// voids the copy's verification. An exempt copy is skipped instead: the owner runs the action, and a round copies the result.
// That requires an owner that logs the action, and a later round. Neither is certain during a cutover attempt.

// exemptionTriggerName is capitalized so that the trigger fires before the application's.
const exemptionTriggerName = "Cellshift_global_exemption"

// markDeletionSQL follows SELECT or PERFORM in each transaction that deletes a referenced global row.
const markDeletionSQL = `pg_advisory_xact_lock_shared(cellshift.get_global_deletion_lock()), set_config('cellshift.deletes_global_rows', 'on', true)`

// exemptionSource locks the exemption, so that a snapshot from before its revocation fails. If a migration has renamed what it reads, it skips no row.
const exemptionSource = `
-- @oid@ @events@
DECLARE
    tenant_key text;
BEGIN
    IF ` + isDeletingSQL + ` AND cellshift.has_import() THEN
        BEGIN
            IF @is_action@ THEN
                tenant_key := @tenant@;
            END IF;
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
            tenant_key := NULL;
        END;
        PERFORM FROM cellshift.global_exempt_copy WHERE tenant = tenant_key COLLATE "C" FOR KEY SHARE;
        IF FOUND AND cellshift.get_state(tenant_key) = 'importing' THEN
            ` + closeScopeSQL + `
            RETURN NULL;
        END IF;
    END IF;
    IF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    RETURN NEW;
END`

// listGlobalActions returns the events with which table's foreign keys to global tables act, and for each of those keys a trigger's condition that it does.
func listGlobalActions(table *tenancy.Table) (events, conditions []string) {
	for _, action := range []struct {
		onDelete  tenancy.ReferentialAction
		operation string
	}{{tenancy.ActionCascade, "DELETE"}, {tenancy.ActionSetNull, "UPDATE"}} {
		conditionCount := len(conditions)
		for _, origin := range table.References {
			if origin.Parent.Kind == tenancy.KindGlobal && origin.ForeignKey != nil && origin.ForeignKey.OnDelete == action.onDelete {
				conditions = append(conditions, pg.FormatSQL(`TG_OP = '@operation@' AND @names_parent@ AND NOT EXISTS (SELECT FROM @parent@ AS cellshift_parent WHERE @join@)`, pg.Operands{
					"operation": action.operation, "names_parent": origin.GetNamingPredicate("OLD"), "parent": origin.Parent.GetRelation(), "join": origin.GetJoinCondition("OLD", parentAlias),
				}))
			}
		}
		if len(conditions) > conditionCount {
			events = append(events, action.operation)
		}
	}
	return events, conditions
}

// listExemptionTriggers returns what an owned table needs on every cell if it has a foreign key with an action to a global table.
func listExemptionTriggers(table *tenancy.Table) []trigger {
	events, conditions := listGlobalActions(table)
	if table.Kind != tenancy.KindOwned || len(events) == 0 {
		return nil
	}
	source := pg.FormatSQL(exemptionSource, pg.Operands{"oid": formatOID(table.OID), "events": strings.Join(events, ", "),
		"is_action": strings.Join(conditions, " OR "), "tenant": formatTenant(table, "OLD")})
	return []trigger{{formatTriggerName(exemptionTriggerName, table), "BEFORE " + strings.Join(events, " OR "), "ROW WHEN (pg_catalog.pg_trigger_depth() > 0)", source}}
}

// ExemptCopy exempts the target's copy of the lease's tenant. source is the session that sends the job's seals.
// The open barrier proves that the target has every deletion that the source may have applied, unlogged, while it was sealed.
func (barrier *Barrier) ExemptCopy(ctx context.Context, source, target *pgx.Conn, lease fence.Lease) error {
	var state string
	if err := source.QueryRow(ctx, `SELECT coalesce(cellshift.get_state($1), '')`, lease.Tenant).Scan(&state); err != nil {
		return err
	} else if state != "exporting" {
		return fmt.Errorf("tenant %s has the state %q on the source, expected exporting", lease.Tenant, state)
	}
	// This fails if the session has ended, and with it the lock.
	if err := barrier.source.executeSQL(ctx, "SELECT"); err != nil {
		return err
	}
	// An insertion that the network delays is never committed, and RevokeExemption waits for one whose commit is delayed.
	return pgx.BeginTxFunc(ctx, target, pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '3s'"}, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `INSERT INTO cellshift.global_exempt_copy SELECT $1::text FROM cellshift.check_lease($1, $2, $3) ON CONFLICT DO NOTHING`, lease.Tenant, lease.Epoch, lease.Generation)
		return err
	})
}

// RevokeExemption must follow OpenBarrier, and precede the attempt.
func RevokeExemption(ctx context.Context, target pg.Querier, tenant domain.TenantKey) error {
	// Only an insertion waits for an uncommitted one.
	_, err := target.Exec(ctx, pg.FormatSQL(`INSERT INTO cellshift.global_exempt_copy VALUES (@tenant@) ON CONFLICT DO NOTHING;
		DELETE FROM cellshift.global_exempt_copy WHERE tenant = @tenant@; SELECT set_config('synchronous_commit', 'on', true)`, pg.Operands{"tenant": pg.QuoteLiteral(tenant)}))
	if err != nil {
		return fmt.Errorf("let the deletions of global rows reach the copy of tenant %s: %w", tenant, err)
	}
	return nil
}
