package replicate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
)

func TestWaitEndsWithTheTransactionsThatItListed(t *testing.T) {
	t.Parallel()
	first, second, later := fence.Transaction{Identifier: "1/1"}, fence.Transaction{Identifier: "2/1"}, fence.Transaction{Identifier: "3/1"}
	prepared := fence.Transaction{Identifier: "700", IsPrepared: true}
	awaited := updateAwaited(nil, []fence.Transaction{first}, &awaitedTransaction{firstWait: 1})
	awaited = updateAwaited(awaited, []fence.Transaction{first, second}, &awaitedTransaction{firstWait: 2})
	require.EqualValues(t, 1, findOldestAwaited(awaited).firstWait)
	require.EqualValues(t, 1, findOldestAwaited(updateAwaited(awaited, []fence.Transaction{second, prepared}, nil)).firstWait, "the first can have been prepared")
	awaited = updateAwaited(awaited, []fence.Transaction{second, later}, nil)
	require.EqualValues(t, 2, findOldestAwaited(awaited).firstWait)
	require.Nil(t, findOldestAwaited(updateAwaited(awaited, []fence.Transaction{later}, nil)))
}
