class GlobalRouter:
    """Uses the global tables on their home cell. A tenant's query can still join them on its own cell."""

    def db_for_read(self, model, **hints):
        # A related manager of a tenant's object, such as project.members, joins the tenant's tables.
        if "instance" in hints and self.db_for_write(hints["instance"]) == "default":
            return "default"
        return self.db_for_write(model)

    def db_for_write(self, model, **hints):
        return "home" if model._meta.app_label in ("auth", "contenttypes") else "default"

    def allow_relation(self, first, second, **hints):
        return True
