package router_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartupSettingThatNoLoginTriggerUsesNeedsNoSample(t *testing.T) {
	// The trigger records each startup value that it sees, under a name that it computes.
	f := newLoginTriggerFixture(t, "INSERT INTO public.seen_value SELECT current_setting(concat('shop', '.', 'user_id'), true)")
	f.executeSQL(f.admins[0], "CREATE TABLE public.seen_value (value text); GRANT INSERT ON public.seen_value TO app")
	for index := range 3 {
		conn := f.connectClient("app@1", "shop.user_id", strconv.Itoa(index))
		require.Equal(t, strconv.Itoa(index), f.queryText(conn, "SHOW shop.user_id"))
	}
	require.Equal(t, "0", f.queryText(f.admins[0], "SELECT count(value) FROM public.seen_value"))
}
