package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const readTenancyFileSQL = "SELECT convert_from(content, 'UTF8') FROM cellshift.tenancy_file"

// saveTenancyFile copies the authority's file to the cell. s holds the installation lock.
func (i *Installer) saveTenancyFile(ctx context.Context, s session) error {
	entry, err := i.store.Tenancy.Read(ctx)
	if err != nil {
		return err
	}
	return fence.SaveTenancyFile(ctx, s.Conn, entry.Value.GetContent())
}

// checkRulesKept fails if schema can take rows from the tenants to which the cell's fence gives them.
func checkRulesKept(ctx context.Context, s session, schema *tenancy.Schema) error {
	change, err := fence.CompareRules(ctx, s, schema)
	switch {
	case err != nil:
		return err
	case change.ChangesRoot:
		return errors.New("its fence has another root table or key than the tenancy file")
	case change.ReassignedTable != "":
		return fmt.Errorf("its fence has another rule for table %s than the tenancy file", change.ReassignedTable)
	}
	return nil
}

// checkFirstCellRules compares a file that `tenancy apply` had no cell to check against with the one that the database of s has saved.
func (i *Installer) checkFirstCellRules(ctx context.Context, s session, schema *tenancy.Schema) error {
	saved, err := fence.ReadTenancyFile(ctx, s.Conn)
	if err != nil || saved == nil || len(i.cells.listDSNs()) > 0 || bytes.Equal(saved, i.store.Tenancy.Get().GetContent()) {
		return err
	}
	if err := checkRulesKept(ctx, s, schema); err != nil {
		return authority.NewError(authority.ErrInvalidState,
			"cell %s was not added: %w; first run `cellshift tenancy apply` with the cell's file, which is the result of %s", s.name, err, readTenancyFileSQL)
	}
	return nil
}

// selectTenancyFile puts the current file into the backup. That is the one that the cells have saved. If they have none,
// or disagree, or a migration has outdated it, it is applied: the file of a `tenancy apply` that has preceded the restore.
func (r *restoration) selectTenancyFile(ctx context.Context, applied []byte) error {
	content, err := r.readCellsTenancyFile(ctx)
	switch {
	case err == nil:
	case errors.Is(err, ErrUnreachable), errors.Is(err, authority.ErrSuperseded), errors.Is(err, authority.ErrUnavailable):
		return err
	case len(applied) == 0:
		return authority.NewError(authority.ErrInvalidState,
			"cannot determine the current tenancy file: %w; run `cellshift tenancy apply` with it, and repeat the restore", err)
	default:
		content = applied
	}
	r.backup.Tenancy = &authorityv1.Document{Content: content}
	return nil
}

// readCellsTenancyFile returns the backup's file if only an earlier release has managed the cells, and their fences agree with it.
func (r *restoration) readCellsTenancyFile(ctx context.Context) (content []byte, err error) {
	if err := r.useReadyCells(ctx, func(s session) error {
		saved, err := fence.ReadTenancyFile(ctx, s.Conn)
		if content == nil {
			content = saved
		} else if saved != nil && !bytes.Equal(saved, content) {
			return fmt.Errorf("its saved file differs from another cell's (%s)", readTenancyFileSQL)
		}
		return err
	}); err != nil {
		return nil, err
	}
	isSaved := content != nil
	if !isSaved {
		content = r.backup.GetTenancy().GetContent()
	}
	return content, r.useReadyCells(ctx, func(s session) error {
		schema, err := loadFileSchema(ctx, s, content)
		if err != nil || isSaved {
			return err
		}
		return checkRulesKept(ctx, s, schema)
	})
}

func loadFileSchema(ctx context.Context, s session, content []byte) (*tenancy.Schema, error) {
	config, err := tenancy.Parse(content)
	if err != nil {
		return nil, err
	}
	schema, err := tenancy.LoadSchema(ctx, s, config)
	if err != nil {
		return nil, fmt.Errorf("the tenancy file does not match the schema: %w", err)
	}
	return schema, nil
}
