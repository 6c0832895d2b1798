package copyaudit

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// RestoreState is the latest decision on a preserved key. It is empty until a restoration has examined the key.
type RestoreState string

// The values of RestoreState. The first two are final.
const (
	// StateRestored means that the owner has, or has had, the preserved rows.
	StateRestored RestoreState = "restored"
	// StateSuperseded means that the application has written or deleted the key since the flip.
	StateSuperseded RestoreState = "superseded"
	// StateUnconfirmed means that the log cannot exclude such a write.
	StateUnconfirmed RestoreState = "unconfirmed"
	// StateRefused means that the owner does not accept the rows.
	StateRefused RestoreState = "refused"
)

// ConfirmAll selects every unconfirmed key.
const ConfirmAll = "all"

// PreservedKey is a record of cellshift.copy_audit_difference.
type PreservedKey struct {
	// ID identifies the record without revealing its key.
	ID          string       `json:"id"`
	Table       string       `json:"table"`
	Key         []string     `json:"key"`
	Description string       `json:"description"`
	State       RestoreState `json:"state"`
	Reason      string       `json:"reason"`
	// PreservedRows has the old copy's rows, and OwnerRows those of the owner when State was decided.
	PreservedRows []string `json:"preserved_rows"`
	OwnerRows     []string `json:"owner_rows"`
}

const (
	recordIDSQL = "left(encode(sha256(convert_to(relation, 'SQL_ASCII') || key_digest), 'hex'), 16)"
	// preservedKeySQL selects the fields of PreservedKey.
	preservedKeySQL = recordIDSQL + ", relation, key, description, restore_state, restore_reason, old_rows, owner_rows"
)

// ListPreservedKeys reads, from an old copy's cell, the keys that have differed since the flip to epoch.
func ListPreservedKeys(ctx context.Context, querier pg.Querier, tenant domain.TenantKey, epoch domain.Epoch) ([]PreservedKey, error) {
	rows, _ := querier.Query(ctx, "SELECT "+preservedKeySQL+` FROM cellshift.copy_audit_difference
		WHERE tenant = $1 AND epoch >= $2 AND key IS NOT NULL ORDER BY restore_state, relation, key`, tenant, epoch) // CollectRows reports the error.
	keys, err := pgx.CollectRows(rows, pgx.RowToStructByPos[PreservedKey])
	if err != nil {
		return nil, fmt.Errorf("read cellshift.copy_audit_difference: %w", err)
	}
	return keys, nil
}

// AdvanceRecords gives the records since the flip to auditEpoch the epoch of applier's lease, which a rollback has raised.
func AdvanceRecords(ctx context.Context, applier *transfer.Applier, auditEpoch domain.Epoch) error {
	if auditEpoch >= applier.Lease.Epoch {
		return nil
	}
	return applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `UPDATE cellshift.copy_audit_difference stored SET epoch = $3 WHERE tenant = $1 AND epoch >= $2 AND epoch < $3
			AND NOT EXISTS (SELECT FROM cellshift.copy_audit_difference later
				WHERE later.tenant = $1 AND later.epoch > stored.epoch AND later.relation = stored.relation AND later.key_digest = stored.key_digest)`,
			applier.Lease.Tenant, auditEpoch, applier.Lease.Epoch)
		if err != nil {
			return fmt.Errorf("advance cellshift.copy_audit_difference to epoch %d: %w", applier.Lease.Epoch, err)
		}
		return nil
	})
}

// isSelectedBy reports whether the key is unconfirmed, and selector is its ID, its table or ConfirmAll.
func (key PreservedKey) isSelectedBy(selector string) bool {
	return key.State == StateUnconfirmed && (selector == key.ID || selector == key.Table || selector == ConfirmAll)
}

// CheckConfirmations fails if one of selectors selects none of keys.
func CheckConfirmations(keys []PreservedKey, selectors []string) error {
	for _, selector := range selectors {
		if selector != ConfirmSequences && !slices.ContainsFunc(keys, func(key PreservedKey) bool { return key.isSelectedBy(selector) }) {
			return fmt.Errorf("%q selects no unconfirmed key: run the command without --confirm to list them", selector)
		}
	}
	return nil
}
