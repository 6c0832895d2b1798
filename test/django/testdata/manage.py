"""A multi-tenant Django application. Users are in Django's global table, and each request names its organization in the path."""

import os
import sys
from urllib.parse import unquote, urlsplit

from django.conf import settings
from django.core.management import execute_from_command_line

database_url = urlsplit(os.environ["DATABASE_URL"])
settings.configure(
    SECRET_KEY="test",
    ALLOWED_HOSTS=["127.0.0.1"],
    ROOT_URLCONF="tracker.views",
    USE_TZ=True,
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "tracker"],
    SESSION_ENGINE="django.contrib.sessions.backends.signed_cookies",
    MIDDLEWARE=[
        "tracker.views.TenantMiddleware",
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
    ],
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.postgresql",
            # After a remap, an ID that a request has read before the cutover names another row.
            "ATOMIC_REQUESTS": True,
            "HOST": database_url.hostname,
            "PORT": database_url.port,
            "NAME": database_url.path[1:],
            "USER": database_url.username,
            "PASSWORD": unquote(database_url.password),
        }
    },
    LOGGING={"version": 1, "handlers": {"stderr": {"class": "logging.StreamHandler"}}, "loggers": {"django.request": {"handlers": ["stderr"]}}},
)
execute_from_command_line(sys.argv)
