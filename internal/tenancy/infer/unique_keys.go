package infer

import (
	"context"
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// addUniqueKeys appends, as comments, the keys that the drafted rules make unique per cell. Only the application knows whether that suffices.
func (draft *Draft) addUniqueKeys(ctx context.Context, querier pg.Querier) error {
	config, err := tenancy.Parse([]byte(draft.File))
	if err != nil {
		return fmt.Errorf("parse the draft: %w", err)
	}
	schema, err := tenancy.LoadDraftSchema(ctx, querier, config)
	if err != nil {
		return fmt.Errorf("bind the draft: %w", err)
	}
	keys, err := schema.ListUndeclaredUniqueKeys(ctx, querier)
	if err != nil || len(keys) == 0 {
		return err
	}
	draft.UniqueKeys = sliceutil.AppendDistinct(nil, sliceutil.Map(keys, tenancy.UniqueKey.GetName)...)
	lines := sliceutil.Map(draft.UniqueKeys, func(name string) string { return "#   - " + tenancy.FormatScalar(name) + "\n" })
	draft.File += "# These keys lack the tenant's column, so each is unique only within a cell. They block every move until you list them:\n# " +
		tenancy.UniquePerCellKey + ":\n" + strings.Join(lines, "")
	return nil
}
