class GlobalRouter:
    """Uses the global tables on their home cell. A tenant's query can still join them on its own cell."""

    def db_for_read(self, model, **hints):
        return "home" if model._meta.app_label in ("auth", "contenttypes") else "default"

    db_for_write = db_for_read

    def allow_relation(self, first, second, **hints):
        return True
