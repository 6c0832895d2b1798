# A cutover passed the login check with an expired password

**Found by** an independent test. A password had expired on both cells. Open sessions worked until the cutover, and then got `28P01`.

**Cause.** The check ignored a role that the source refuses too, although the router's pooled connections still served it.

**Fix.** Such a role counts if it has used the tenant, and the router has its connections to the source.

**Cost.** After a role is disabled on both cells, a cutover waits until its idle connections close, which takes a minute.

**Test.** `intermittent/login-check-passes-if-source-refuses-too`.
