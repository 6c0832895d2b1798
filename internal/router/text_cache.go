package router

import (
	"strings"
	"sync"

	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// maxTextCacheSize is the size at which the cache is emptied.
	maxTextCacheSize = 16 << 20
	// textOverhead is the approximate size of an entry without its SQL.
	textOverhead = 256
)

// statementText is the immutable SQL of a Parse message, with its classification.
type statementText struct {
	sql  string
	info sqlscan.Statement
}

// textCache lets the clients of an application share one copy and one scan of each statement.
type textCache struct {
	mutex sync.RWMutex
	texts map[string]*statementText
	size  int
}

func (tr *translator) findStatementText(sql []byte) *statementText {
	cache := &tr.router.texts
	isCacheable := len(sql) <= maxUnreservedSize && !tr.settings.parameters.HasBackslashEscapes &&
		!sqlscan.HasASCIITrailingBytes(tr.settings.parameters.ClientEncoding)
	if isCacheable {
		cache.mutex.RLock()
		text := cache.texts[string(sql)]
		cache.mutex.RUnlock()
		if text != nil {
			return text
		}
	}
	text := &statementText{sql: string(sql)}
	// The server rejects a text with several statements.
	if !strings.Contains(text.sql, ";") || sqlscan.CountStatements(tr.settings.maskText(text.sql), tr.settings.parameters.HasBackslashEscapes) <= 1 {
		text.info = tr.scanStatements(text.sql)[0]
	}
	if isCacheable {
		cache.addText(text)
	}
	return text
}

func (c *textCache) addText(text *statementText) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.texts == nil || c.size > maxTextCacheSize {
		c.texts, c.size = map[string]*statementText{}, 0
	}
	c.texts[text.sql] = text
	c.size += len(text.sql) + textOverhead
}
