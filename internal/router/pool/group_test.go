package pool

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoginErrorIsReportedOnlyAfterEveryServerIsProbed(t *testing.T) {
	primary, standby := &Server{}, &Server{}
	group := &Group{servers: []*Server{primary, standby}}
	refusal := errors.New("password authentication failed")
	standby.monitorError.Store(&refusal)
	standby.isProbed.Store(true)
	_, err := group.GetPrimary()
	require.ErrorIs(t, err, ErrUnavailable)

	primary.monitorError.Store(&refusal)
	primary.isProbed.Store(true)
	_, err = group.GetPrimary()
	require.ErrorIs(t, err, refusal)
}
