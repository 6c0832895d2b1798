package global

import (
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func joinItems[Item any](items []Item, separator string, format func(Item) string) string {
	return strings.Join(sliceutil.Map(items, format), separator)
}
