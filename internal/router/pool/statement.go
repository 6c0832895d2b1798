package pool

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// maxPreparedCount and maxPreparedSize, in bytes of SQL, bound the memory that one backend's statements hold in the server and the router.
	maxPreparedCount = 1000
	maxPreparedSize  = 16 << 20
	// maxIdleUnnamedSize is the largest unnamed statement that an idle backend refers to.
	maxIdleUnnamedSize = 64 << 10
)

// Statement is a prepared statement that any backend can hold.
type Statement struct {
	// Name is the statement's name on backends. It is empty for the unnamed statement.
	Name           string
	SQL            string
	ParameterTypes []uint32
	// Signature is that of the first description, which is the one that the client relies on.
	Signature wire.Signature
	// parseCount is the value of the variable of that name when the statement got its name.
	parseCount uint64
}

// parseCount orders the Parse messages of all backends.
var parseCount atomic.Uint64

// StatementPrefix begins the name of every statement on a backend.
const StatementPrefix = "cellshift_"

// InternalScope keeps the names of the router's statements apart from those of clients.
const InternalScope = "internal"

// NewInternalStatement returns a statement of the router whose meaning depends on no setting.
func NewInternalStatement(sql string) *Statement {
	created := &Statement{SQL: sql}
	created.AssignName(InternalScope)
	return created
}

// AssignName derives Name from the content, so that clients share a backend's statement.
// scope stands for everything else that affects the statement's meaning.
func (s *Statement) AssignName(scope string) {
	content := make([]byte, 0, 512)
	content = append(append(append(append(content, scope...), 0), s.SQL...), 0)
	for _, typeOID := range s.ParameterTypes {
		content = binary.BigEndian.AppendUint32(content, typeOID)
	}
	digest := sha256.Sum256(content)
	s.parseCount = parseCount.Load()
	s.Name = StatementPrefix + base64.RawURLEncoding.EncodeToString(digest[:15])
}

// Prepared is a backend's instance of a named statement.
type Prepared struct {
	// Source is the statement for which Parse was sent.
	Source *Statement
	// Signature is zero until the server has described the instance.
	Signature wire.Signature
	// IsExclusive means that only Source may use the instance, whose constants can depend on the settings of its client.
	IsExclusive bool
	lastUse     uint64
	size        int
	// parseCount includes the instance's own Parse.
	parseCount uint64
}

// FindPrepared returns the instance with the given name, or nil.
func (c *connection) FindPrepared(name string) *Prepared {
	prepared := c.prepared[name]
	if prepared != nil {
		c.useCount++
		prepared.lastUse = c.useCount
	}
	return prepared
}

// AppendPrepare queues Close and Parse for a named statement, and records the instance. sql and parameterTypes have the OIDs of this cell.
func (c *connection) AppendPrepare(statement *Statement, sql string, parameterTypes []uint32) *Prepared {
	c.Output = wire.AppendTargeted(c.Output, wire.Close, wire.TargetStatement, statement.Name)
	c.Output = wire.AppendParse(c.Output, statement.Name, sql, parameterTypes)
	c.useCount++
	prepared := &Prepared{Source: statement, lastUse: c.useCount, size: len(statement.SQL), parseCount: parseCount.Add(1)}
	c.ForgetPrepared(statement.Name)
	c.preparedSize += prepared.size
	c.prepared[statement.Name] = prepared
	return prepared
}

// ForgetPrepared records that the Parse of a statement failed or was skipped.
func (c *connection) ForgetPrepared(name string) {
	if prepared := c.prepared[name]; prepared != nil {
		c.preparedSize -= prepared.size
		delete(c.prepared, name)
	}
}

// ForgetAllPrepared records a DEALLOCATE ALL.
func (c *connection) ForgetAllPrepared() {
	clear(c.prepared)
	c.preparedSize = 0
}

// EvictPrepared closes the least recently used statements of an idle backend that holds too many.
func (c *connection) EvictPrepared() error {
	if len(c.prepared) <= maxPreparedCount && c.preparedSize <= maxPreparedSize {
		return nil
	}
	names := slices.SortedFunc(maps.Keys(c.prepared), func(first, second string) int {
		return cmp.Compare(c.prepared[first].lastUse, c.prepared[second].lastUse)
	})
	for _, name := range names[:min(len(names), maxPreparedCount)] {
		if len(c.prepared) <= maxPreparedCount*9/10 && c.preparedSize <= maxPreparedSize*9/10 {
			break
		}
		c.Output = wire.AppendTargeted(c.Output, wire.Close, wire.TargetStatement, name)
		c.ForgetPrepared(name)
	}
	return c.syncPipeline()
}

// prepareNow prepares and describes a statement on an idle backend.
func (c *connection) prepareNow(statement *Statement) error {
	prepared := c.AppendPrepare(statement, statement.SQL, statement.ParameterTypes)
	c.Output = wire.AppendTargeted(c.Output, wire.Describe, wire.TargetStatement, statement.Name)
	c.Output = wire.AppendMessage(c.Output, wire.Sync)
	_, err := c.readUntilReady(prepared)
	if err != nil {
		c.ForgetPrepared(statement.Name)
	}
	return err
}

// queryPrepared is queryOnce for a frequent statement, whose plan the idle backend keeps.
func (s *sessionState) queryPrepared(statement *Statement, arguments []byte) ([][]string, error) {
	steps := []*Statement{statement}
	if strings.EqualFold(cmp.Or(s.settings.Values[isolationSetting], s.loginIsolation), "serializable") {
		steps = []*Statement{beginStatement, statement, commitStatement}
	}
	for _, step := range steps {
		if s.FindPrepared(step.Name) == nil {
			s.AppendPrepare(step, step.SQL, nil)
		}
		stepArguments := noArguments
		if step == statement {
			stepArguments = arguments
		}
		s.Output = wire.AppendExecute(wire.AppendBind(s.Output, "", step.Name, stepArguments), "")
	}
	s.Output = wire.AppendMessage(s.Output, wire.Sync)
	rows, err := s.readUntilReady(nil)
	if err == nil {
		return rows, nil
	}
	for _, step := range steps {
		s.ForgetPrepared(step.Name)
	}
	if IsStatementError(err) && s.Status != wire.StatusIdle {
		if _, rollbackErr := s.Query("ROLLBACK"); rollbackErr != nil {
			return nil, rollbackErr
		}
	}
	return nil, err
}
