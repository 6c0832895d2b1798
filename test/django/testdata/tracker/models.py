import os

from django.conf import settings
from django.db import models

# Django's own actions reach only the rows on one cell.
LEAVES_USER_DELETION_TO_DATABASE = "DATABASE_CASCADES" in os.environ


class Organization(models.Model):
    slug = models.SlugField(unique=True)


class Membership(models.Model):
    organization = models.ForeignKey(Organization, models.CASCADE)
    user = models.ForeignKey(settings.AUTH_USER_MODEL, models.DO_NOTHING if LEAVES_USER_DELETION_TO_DATABASE else models.CASCADE)
    is_admin = models.BooleanField()


class Note(models.Model):
    organization = models.ForeignKey(Organization, models.CASCADE)
    author = models.ForeignKey(settings.AUTH_USER_MODEL, models.DO_NOTHING if LEAVES_USER_DELETION_TO_DATABASE else models.PROTECT)
    text = models.TextField()
