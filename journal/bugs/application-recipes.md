# The guide's recipes read the wrong rows

**Found by** the independent checks of clients and of real applications. Rails's `with_tenant` returned the previous tenant's rows from the query cache. Django's `GlobalRouter` looked only at the model,
so `project.members` joined a tenant's table on the home, and a form then deleted the memberships.

**Fix.** `with_tenant` clears the cache on entry and exit. A read that starts at a tenant's object uses the tenant's connection, and so that cell's replica of the global table.
Django gives no hint for `User.objects.filter(project=...)`, which still needs `using("default")`.

**Tests.** In `test/bugs`: `clients/rails-recipe-*` and `field/django-router-*`.

## Found by a second check of clients

| How it showed | Cause | Fix | Script in `clients/` |
|---|---|---|---|
| `membership.user` came from a replica, and `save()` undid a change of password. A regression of the fix above. | `db_for_read` gets the same hints for a foreign key and for a many-to-many manager. | Only a model with such a manager reads on the tenant's cell. Saving all columns of any object from there is refused. | `django-router-saves-outdated-user` |
| `project.members.update()` used the old copy's memberships. | It ran on the home. No cell has both the current memberships and writable users. | It is refused, before a move too. | `django-router-updates-members-on-old-cell` |
| A nested `with_tenant` left the outer block without a tenant. | It ended with `RESET`. | It restores the outer key, which it keeps on the connection. | `rails-recipe-loses-tenant-after-nested-block` |

## The Rails code lost its tenant at a reconnection

**Found by** the independent check of the clients. After a router's restart, ActiveRecord 7.2 reconnected and repeated a read by itself, without the `SET`. With `--default-cell` that read saw the old cell.
ActiveRecord restores only what `configure_connection` assigns, so the guide's code now extends that method.
The tester of that fix found that ActiveRecord 6.1 also replaces the whole connection after a 40001. So the key now belongs to the thread, and each checkout assigns it. That costs one `SET` per checkout, which the router answers itself.
A first version used `Thread.current[]`, which is local to a fiber, so a nested block in an enumerator reset the tenant (`…-after-block-in-fiber`).
**Tests:** `frameworks/rails-recipe-loses-tenant-after-reconnect`, `…-after-serialization-failure` and `…-after-lost-transaction`.
