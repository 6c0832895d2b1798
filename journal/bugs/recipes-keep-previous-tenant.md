# The Django and Rails recipes used a connection of the previous tenant

**Found by** independent tests, with the frameworks themselves. With `--default-cell`, an acknowledged `UPDATE` reached the wrong cell and matched no row. A Rails job read an old copy.

| Recipe | Cause | Fix |
|---|---|---|
| Django, by the database's name | An earlier middleware had connected under the previous request's name. | The middleware closes that connection. |
| Django, by `SET` | Django replaced the connection after an error, and the retry had no tenant. | A middleware assigns the tenant at each `connection_created`. |
| Rails | The reading role has its own pool, whose connection stayed checked out. | `with_tenant` assigns the tenant on the thread's connection of every role. |

A further independent test broke those fixes in three ways, and proposed the repairs:

| Effect | Repair | Test |
|---|---|---|
| A forked Rails worker failed every request, on its parent's discarded pools. | Those pools are dropped. | `rails-recipe-fails-after-fork` |
| `ApplicationRecord.connected_to` still read the old cell. | That class's pool counts too. | `rails-recipe-misses-reading-pool-of-class` |
| After a request for an unknown tenant, an earlier Django middleware failed for good. | `request_started` resets the tenant. | `django-recipes-keep-unknown-tenant` |

**Cost.** One more statement per role that the thread has used, at the start and the end of `with_tenant`.

**Tests.** `frameworks/django-middleware-keeps-previous-tenant`, `django-recipe-loses-tenant-after-reconnect` and `rails-recipe-keeps-tenant-on-reading-role`. Each fails without its fix. They run Django 3.2 and ActiveRecord 6.1, so Django's own pool is untested.
