package tenancy

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadPatternMatchesWholeNames(t *testing.T) {
	rules := newSequenceRules([]sequenceRule{
		{name: TableName{"org_{tenant}", "ticket"}, kind: SequenceTenant},
		{name: TableName{"public", "invoice_{tenant}_seq"}, kind: SequenceTenant},
		{name: TableName{"public", "job_*"}, kind: SequenceLocal},
	}, Column{dataType: &dataType{base: &dataType{}}})
	pattern := regexp.MustCompile(rules.FormatReadPattern())
	for name, expected := range map[string]bool{
		"org_a.ticket": true, ".ticket": true, ".invoice_a_seq": true, "public.invoice_a_seq": true,
		"public.ticket": false, ".tickets": false, ".invoice_a_seq_log": false, "other.invoice_a_seq": false, ".job_1": false,
	} {
		require.Equal(t, expected, pattern.MatchString(strings.Replace(name, ".", "\x01", 1)), name)
	}
}
