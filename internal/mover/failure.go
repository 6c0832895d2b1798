package mover

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/remap"
)

// maxDataErrorCount is the number of tries that end with one data error before the job fails. The first can
// race with a migration, which the next one sees when it reads the catalogs.
const maxDataErrorCount = 3

// dataErrorKind identifies a data error apart from its row, which can differ between tries.
type dataErrorKind struct{ tableName, code string }

// errorClassifier decides which errors fail a replication job. It retries all others, and shows them in its status.
type errorClassifier struct {
	dataErrorCounts map[dataErrorKind]int
}

// classifyError returns err, wrapped in transfer.ErrUnmovable if no retry can resolve it.
func (classifier *errorClassifier) classifyError(err error) error {
	if err == nil || errors.Is(err, transfer.ErrUnmovable) {
		return err
	}
	if description := remap.DescribeUnmappableKey(err); description != "" {
		return fmt.Errorf("%w: %s", transfer.ErrUnmovable, description)
	}
	if errors.Is(err, remap.ErrImpossible) || transfer.IsDataError(err) && classifier.countDataError(err) >= maxDataErrorCount {
		return fmt.Errorf("%w: %w", transfer.ErrUnmovable, err)
	}
	return err
}

// countDataError returns how many errors of the kind of err have occurred, including err.
func (classifier *errorClassifier) countDataError(err error) int {
	var kind dataErrorKind
	if dataError, isLocated := errors.AsType[*transfer.DataError](err); isLocated {
		kind.tableName = dataError.Table.GetName()
	}
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		kind.code = serverError.Code
	}
	if classifier.dataErrorCounts == nil {
		classifier.dataErrorCounts = map[dataErrorKind]int{}
	}
	classifier.dataErrorCounts[kind]++
	return classifier.dataErrorCounts[kind]
}
