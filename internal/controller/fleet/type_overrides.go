package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/typenumber"
)

// maxTypeOverrideCount bounds the size of each answer of RenewShares.
const maxTypeOverrideCount = 2000

// typeSamples has each cell's last sample whose overrides are stored.
type typeSamples struct {
	mutex        sync.Mutex
	catalogs     map[domain.CellName]typenumber.Catalog
	codeVersions map[domain.CellName]int64
}

func (t *typeSamples) getSample(cell domain.CellName) (codeVersion int64, catalog typenumber.Catalog, allCatalogs []typenumber.Catalog) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.codeVersions[cell], t.catalogs[cell], slices.Collect(maps.Values(t.catalogs))
}

func (t *typeSamples) setSample(cell domain.CellName, codeVersion int64, catalog typenumber.Catalog) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.catalogs == nil {
		t.catalogs, t.codeVersions = map[domain.CellName]typenumber.Catalog{}, map[domain.CellName]int64{}
	}
	t.catalogs[cell], t.codeVersions[cell] = catalog, codeVersion
}

// RenewShares serves the call of that name.
func (f *Fleet) RenewShares(request *cellshiftv1.RenewSharesRequest) (*cellshiftv1.RenewSharesResponse, error) {
	response, err := f.Shares.RenewShares(request)
	if err == nil {
		response.TypeOverrides = f.store.TypeOverrides.Get()
	}
	return response, err
}

// sampleCode returns the result of pg.ReadCodeVersion once the mirror has the overrides for the cell's renamed types, and otherwise 0.
func (m *monitor) sampleCode(ctx context.Context, s session) (codeVersion int64, err error) {
	cell := domain.CellName(m.name)
	previousVersion, previous, allCatalogs := m.fleet.typeSamples.getSample(cell)
	if codeVersion, err = pg.ReadCodeVersion(ctx, s); err != nil || codeVersion == previousVersion {
		return codeVersion, err
	}
	rows, _ := s.Query(ctx, typenumber.CatalogSQL) // CollectRows returns the error.
	values, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (texts []string, _ error) {
		for _, value := range row.RawValues() {
			texts = append(texts, string(value))
		}
		return texts, nil
	})
	if err != nil {
		return 0, fmt.Errorf("read the user-defined types: %w", err)
	}
	catalog, store := typenumber.ParseCatalog(values), m.fleet.store
	if additions := catalog.FindOverrides(previous, allCatalogs, typenumber.DecodeOverrides(store.TypeOverrides.Get().GetNumbers())); len(additions) > 0 {
		if err := addTypeOverrides(ctx, store, additions); err != nil {
			return 0, fmt.Errorf("store the OIDs of %d renamed types: %w", len(additions), err)
		}
	}
	m.fleet.typeSamples.setSample(cell, codeVersion, catalog)
	return codeVersion, nil
}

func addTypeOverrides(ctx context.Context, store *authority.Store, additions typenumber.Overrides) error {
	// The fast loop must not wait for a quorum.
	if !store.IsAvailable() {
		return authority.ErrUnavailable
	}
	_, err := store.TypeOverrides.Update(ctx, func(overrides *cellshiftv1.TypeOverrides) error {
		if overrides.Numbers == nil {
			overrides.Numbers = map[uint64]uint32{}
		}
		if len(overrides.GetNumbers())+len(additions) <= maxTypeOverrideCount {
			for key, number := range additions {
				overrides.Numbers[uint64(key)] = uint32(number)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return store.Synchronize(ctx)
}
