package refcheck

import (
	"maps"
	"slices"
	"sync"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// maxResolvedKeys bounds the memory of resolvedKeys. A key that does not fit is looked up again.
const maxResolvedKeys = 100_000

// resolvedKeys has the external keys that a Checker has examined, and that had no violation.
type resolvedKeys struct {
	mutex sync.Mutex
	keys  map[resolvedKey]bool
	// equalKeys are what HasChangedRows compares again.
	equalKeys map[*tenancy.Reference][]externalKey
	// children has the tables with an external key, resolved or not.
	children []*tenancy.Table
}

// resolvedKey includes the row's content on the source, so that a changed row is compared again.
type resolvedKey struct {
	reference      *tenancy.Reference
	values, hashes string
}

func (resolved *resolvedKeys) clear() {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	resolved.keys, resolved.equalKeys, resolved.children = map[resolvedKey]bool{}, map[*tenancy.Reference][]externalKey{}, nil
}

func (resolved *resolvedKeys) contains(key resolvedKey) bool {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	return resolved.keys[key]
}

// add records key. isEqual says that the key is resolved only while both cells have the same row, or none.
func (resolved *resolvedKeys) add(reference *tenancy.Reference, key externalKey, isEqual bool) {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	identity := key.identify(reference)
	if len(resolved.keys) >= maxResolvedKeys || resolved.keys[identity] {
		return
	}
	resolved.keys[identity] = true
	if isEqual {
		resolved.equalKeys[reference] = append(resolved.equalKeys[reference], key)
	}
}

func (resolved *resolvedKeys) addCopiedKeys(keys []resolvedKey) {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	for _, key := range keys[:min(len(keys), maxResolvedKeys-len(resolved.keys))] {
		resolved.keys[key] = true
	}
}

func (resolved *resolvedKeys) getEqualKeys() map[*tenancy.Reference][]externalKey {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	return maps.Clone(resolved.equalKeys)
}

func (resolved *resolvedKeys) addChild(table *tenancy.Table) {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	resolved.children = sliceutil.AppendDistinct(resolved.children, table)
}

func (resolved *resolvedKeys) listChildren() []*tenancy.Table {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	return slices.Clone(resolved.children)
}
