# One cell's outage failed the tenants of other cells

**Found by** an independent test.

**Symptom.** A pooled connection whose last tenant was on a stopped cell could not name another with `set_config` and a parameter.

**Cause.** Only Bind shows the new tenant, so the Parse went to the previous tenant's cell.

**Fix.** Another cell describes a statement that can name a tenant once the session's cell has been unavailable, as it already did for the default cell. That backend is released before anything runs.

**Cost.** None while the cell is available.

**Tests.** `TestSubstituteCellRunsNoStatementOfUnavailableTenant` and `test/bugs/router/previous-tenants-outage-fails-set-config.sh`.
