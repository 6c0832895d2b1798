package fence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// SignUpPolicy decides whether a cell accepts a new tenant whose key the application has chosen. See version_6/sign_up_policy.sql.
type SignUpPolicy struct {
	IsFirstCell, IsSelected, IsOpen, IsExclusive bool
}

// SequenceKeys is the text of a nummultirange of tenant keys.
type SequenceKeys string

// NoSequenceKeys is the empty SequenceKeys.
const NoSequenceKeys SequenceKeys = "{}"

// neededKeysSQL is the sequence_keys with which the cell accepts every number of its own shares.
const neededKeysSQL = `coalesce((cellshift.get_sequence_keys()).future_keys, '{}')`

// SelectCell returns the policy of cell name under signUpCells. It can reset IsOpen and IsExclusive, but never sets them.
func (policy SignUpPolicy) SelectCell(name domain.CellName, signUpCells tenancy.Patterns) SignUpPolicy {
	policy.IsSelected = signUpCells.Matches(string(name)) || len(signUpCells) == 0 && policy.IsFirstCell
	policy.IsOpen = policy.IsOpen && policy.IsSelected
	policy.IsExclusive = policy.IsExclusive && policy.IsOpen && !signUpCells.CanMatchSeveral()
	return policy
}

// ReadSignUpPolicy returns false for a cell that has no policy yet, and so accepts every key.
func ReadSignUpPolicy(ctx context.Context, querier pg.Querier) (policy SignUpPolicy, exists bool, err error) {
	err = querier.QueryRow(ctx, `SELECT is_first_cell, is_selected, is_open, is_exclusive FROM cellshift.sign_up_policy`).
		Scan(&policy.IsFirstCell, &policy.IsSelected, &policy.IsOpen, &policy.IsExclusive)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return policy, false, fmt.Errorf("read whether the cell accepts chosen tenant keys: %w", err)
	}
	return policy, err == nil, nil
}

// SaveSignUpPolicy waits for the sign-ups that the stored policy has admitted. It opens only a cell that has no policy yet.
// A cell that it closes continues to accept the numbers of its own shares.
func SaveSignUpPolicy(ctx context.Context, conn *pgx.Conn, policy SignUpPolicy) error {
	if _, err := conn.Exec(ctx, `INSERT INTO cellshift.sign_up_policy AS stored (is_first_cell, is_selected, is_open, sequence_keys)
		VALUES ($1, $2, $3, CASE WHEN $3 THEN '{}' ELSE `+neededKeysSQL+` END)
		ON CONFLICT (singleton) DO UPDATE SET is_selected = excluded.is_selected, is_open = stored.is_open AND excluded.is_open, is_exclusive = stored.is_exclusive AND $4,
			sequence_keys = stored.sequence_keys + CASE WHEN stored.is_open THEN excluded.sequence_keys ELSE '{}' END`,
		policy.IsFirstCell, policy.IsSelected, policy.IsOpen, policy.IsExclusive); err != nil {
		return fmt.Errorf("save whether the cell accepts chosen tenant keys: %w", err)
	}
	return nil
}

// SetFirstCell stores whether the cell is the one that is selected by default.
func SetFirstCell(ctx context.Context, conn *pgx.Conn, isFirstCell bool) error {
	if _, err := conn.Exec(ctx, `UPDATE cellshift.sign_up_policy SET is_first_cell = $1`, isFirstCell); err != nil {
		return fmt.Errorf("save whether the cell is the default sign-up cell: %w", err)
	}
	return nil
}

// OpenSignUps makes a cell that is still selected accept chosen keys.
func OpenSignUps(ctx context.Context, conn *pgx.Conn, isExclusive bool) error {
	if _, err := conn.Exec(ctx, `UPDATE cellshift.sign_up_policy SET is_open = is_selected, is_exclusive = is_selected AND $1`, isExclusive); err != nil {
		return fmt.Errorf("make the cell accept chosen tenant keys: %w", err)
	}
	return nil
}

// ReadSequenceKeys returns the cell's reserved numbers together with those of its shares, and whether it has reserved all of them. The cell must have a policy.
func ReadSequenceKeys(ctx context.Context, querier pg.Querier) (keys SequenceKeys, areReserved bool, err error) {
	if err := querier.QueryRow(ctx, `SELECT (sequence_keys + needed_keys)::text, sequence_keys @> needed_keys
		FROM cellshift.sign_up_policy, `+neededKeysSQL+` AS needed_keys`).Scan(&keys, &areReserved); err != nil {
		return "", false, fmt.Errorf("read the tenant keys that the cell's sequence can issue: %w", err)
	}
	return keys, areReserved, nil
}

// ReserveSequenceKeys adds keys to the cell's reserved numbers. It waits for the sign-ups that the stored policy has admitted.
func ReserveSequenceKeys(ctx context.Context, querier pg.Querier, keys ...SequenceKeys) (isOpen bool, err error) {
	if err := querier.QueryRow(ctx, `UPDATE cellshift.sign_up_policy SET sequence_keys = sequence_keys +
		(SELECT coalesce(range_agg(added_keys::nummultirange), '{}') FROM unnest($1::text[]) AS added_keys) RETURNING is_open`,
		sliceutil.Map(keys, func(added SequenceKeys) string { return string(added) })).Scan(&isOpen); err != nil {
		return false, fmt.Errorf("reserve the tenant keys %v for a sequence: %w", keys, err)
	}
	return isOpen, nil
}
