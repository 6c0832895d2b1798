# Django's `user.delete()` failed until the purge

- Found by: the independent check of clients.
- Symptom: 40001 at every retry, for a user in a `ManyToManyField` of a tenant that has left the home.
- Cause: the guide's `on_delete=DO_NOTHING` cannot be passed to an automatic through model, so Django deleted its rows on the home, and reached the old copy.
- Fix: the guide's `GlobalRouter` assigns `DO_NOTHING` to those foreign keys. Applications must copy it again.
- Test: `frameworks/django-user-deletion-reaches-old-copy`.
