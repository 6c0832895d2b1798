package main

import (
	"context"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// describeTenantSequenceRule explains the error of nextval on a copy, which PostgreSQL words. It is empty
// unless the tenancy file has a `tenant` sequence, or if that file cannot be read.
func describeTenantSequenceRule(ctx context.Context, client operatorClient) string {
	response, err := client.GetTenancy(ctx, &cellshiftv1.GetTenancyRequest{})
	if err != nil {
		return ""
	}
	if config, err := tenancy.Parse(response.GetFile()); err != nil || !config.HasTenantSequences() {
		return ""
	}
	return "\nA migration cannot create or call a `tenant` sequence while that tenant has a second copy. If one has \"reached maximum value\", " +
		"end the migration, run `cellshift move purge` or `cellshift move abort` for its tenant, and repeat it."
}
