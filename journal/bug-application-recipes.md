# The guide's recipes read the wrong rows

**Found by** the independent checks of clients and of real applications. Rails's `with_tenant` returned the previous tenant's rows from the query cache. Django's `GlobalRouter` looked only at the model,
so `project.members` joined a tenant's table on the home, and a form then deleted the memberships.

**Fix.** `with_tenant` clears the cache on entry and exit. A read that starts at a tenant's object uses the tenant's connection, and so that cell's replica of the global table.
Django gives no hint for `User.objects.filter(project=...)`, which still needs `using("default")`.

**Tests.** In `test/bugs`: `clients/rails-recipe-*` and `field/django-router-*`.
