package refcheck

import (
	"maps"
	"slices"
	"sync"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// maxCachedKeys bounds the memory of the keys that no later check needs. One that does not fit is looked up again.
	maxCachedKeys = 100_000
	// maxUnfencedKeys bounds the keys of local and built-in rows. No trigger records a change of those, so each cutover's pause compares them all.
	maxUnfencedKeys = 100_000
)

// resolvedKeys has the external keys that a Checker has examined, and that had no violation.
type resolvedKeys struct {
	mutex sync.Mutex
	keys  map[resolvedKey]bool
	// unfencedCount of keys count toward maxUnfencedKeys, and the others toward maxCachedKeys.
	unfencedCount int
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
	resolved.keys, resolved.unfencedCount, resolved.equalKeys, resolved.children = map[resolvedKey]bool{}, 0, map[*tenancy.Reference][]externalKey{}, nil
}

func (resolved *resolvedKeys) contains(key resolvedKey) bool {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	return resolved.keys[key]
}

// add records key. isEqual says that the key is resolved only while both cells have the same row, or none.
// It returns false if the pause must compare that row, and maxUnfencedKeys is reached.
func (resolved *resolvedKeys) add(reference *tenancy.Reference, key externalKey, isEqual bool) bool {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	identity, isUnfenced := key.identify(reference), isEqual && hasUnfencedRows(reference.Parent)
	switch {
	case resolved.keys[identity], !isUnfenced && resolved.countFreeCacheEntries() == 0:
		return true
	case isUnfenced && resolved.unfencedCount == maxUnfencedKeys:
		return false
	case isUnfenced:
		resolved.unfencedCount++
	}
	resolved.keys[identity] = true
	if isEqual {
		resolved.equalKeys[reference] = append(resolved.equalKeys[reference], key)
	}
	return true
}

// hasUnfencedRows reports whether the external rows of table are local or built-in.
func hasUnfencedRows(table *tenancy.Table) bool {
	return table.Kind == tenancy.KindLocal || table.Kind == tenancy.KindOwned
}

// countFreeCacheEntries needs the mutex.
func (resolved *resolvedKeys) countFreeCacheEntries() int {
	return maxCachedKeys - (len(resolved.keys) - resolved.unfencedCount)
}

func (resolved *resolvedKeys) addCopiedKeys(keys []resolvedKey) {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	for _, key := range keys[:min(len(keys), resolved.countFreeCacheEntries())] {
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
