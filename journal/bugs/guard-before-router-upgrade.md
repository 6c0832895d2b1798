# A guarded role took every tenant down behind the earlier routers

**Found by** an independent test that followed the changelog, which listed the roles' declaration before the routers' upgrade. Every tenant got `42501` until its router was upgraded.

**Cause.** A guarded role's session starts in a restricted role, which only a current router leaves. Nothing compared the routers' releases.

**Fix.** `tenancy apply` refuses a file with `guarded_roles` while a router runs that reports no version, and names it. The changelog lists the step after all upgrades.

**Limit.** A router that is down or cut off from the controllers at that time is not seen.

**Test.** `upgrades/guard-before-router-upgrade-refuses-all-tenants`.
