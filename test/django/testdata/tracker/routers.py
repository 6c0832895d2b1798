from django.db import NotSupportedError
from django.db.models.signals import pre_save


class GlobalRouter:
    """Uses the global tables on their home cell. A tenant's query can still join them on its own cell."""

    def __init__(self):
        pre_save.connect(self.check_save)

    def is_global(self, model):
        return model._meta.app_label in ("auth", "contenttypes")

    def joins_tenant_table(self, model, instance):
        # A related manager of a tenant's object, such as project.members, does.
        return instance is not None and not self.is_global(instance) and any(
            field.many_to_many and issubclass(model, field.related_model) for field in instance._meta.get_fields())

    def db_for_read(self, model, instance=None, **hints):
        return "home" if self.is_global(model) and not self.joins_tenant_table(model, instance) else "default"

    def db_for_write(self, model, instance=None, **hints):
        if self.is_global(model) and self.joins_tenant_table(model, instance):
            raise NotSupportedError(f"Read the IDs first, and then write or lock {model.__name__}.objects.filter(pk__in=ids).")
        return "home" if self.is_global(model) else "default"

    def check_save(self, instance, using, update_fields, **arguments):
        # A join reads the replica on the tenant's cell, whose other columns can be outdated.
        if using == "home" and instance._state.db == "default" and update_fields is None:
            raise NotSupportedError("Pass update_fields, or call refresh_from_db() before changing this object.")

    def allow_relation(self, first, second, **hints):
        return True
