# The guide's Django router saved sessions on a replica

**Found by** a tester of the clients. After a move, every login failed with 25006.

**Cause.** The guide declares sessions `global`, but its `GlobalRouter` did not list that application. The Django test uses cookie sessions.

**Fix.** It lists `sessions`. **Test.** `frameworks/django-router-writes-sessions-on-replica`.
