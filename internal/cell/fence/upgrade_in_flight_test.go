package fence_test

import (
	"testing"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestConfirmationCheckOfFormatVersion4GetsARetryableRefusal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.requireRefusal(f.try(f.admin, "SET cellshift.tenant = '1'; SELECT cellshift.describe_server()"), fence.StateUnconfirmed)
}
