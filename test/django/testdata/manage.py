"""A multi-tenant Django application. Users are in Django's global table, and each request names its organization in the path."""

import os
import sys
from urllib.parse import parse_qs, unquote, urlsplit

from django.conf import settings
from django.core.management import execute_from_command_line

database_url = urlsplit(os.environ["DATABASE_URL"])
connection_settings = {
    "ENGINE": "django.db.backends.postgresql",
    "HOST": database_url.hostname,
    "PORT": database_url.port,
    "NAME": database_url.path[1:],
    "OPTIONS": {"options": parse_qs(database_url.query).get("options", [""])[0]},
    "USER": database_url.username,
    "PASSWORD": unquote(database_url.password),
}
# After a remap, an ID that a request has read before the cutover names another row.
databases = {"default": {**connection_settings, "ATOMIC_REQUESTS": True}}
if "GLOBAL_HOME" in os.environ:
    databases["home"] = {**connection_settings, "NAME": f"{connection_settings['NAME']}@cell:{os.environ['GLOBAL_HOME']}"}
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
    DATABASES=databases,
    DATABASE_ROUTERS=["tracker.routers.GlobalRouter"] if "home" in databases else [],
    LOGGING={"version": 1, "handlers": {"stderr": {"class": "logging.StreamHandler"}}, "loggers": {"django.request": {"handlers": ["stderr"]}}},
)
execute_from_command_line(sys.argv)
