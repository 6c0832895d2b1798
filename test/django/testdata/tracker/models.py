from django.conf import settings
from django.db import models


class Organization(models.Model):
    slug = models.SlugField(unique=True)


class Membership(models.Model):
    organization = models.ForeignKey(Organization, models.CASCADE)
    user = models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE)
    is_admin = models.BooleanField()


class Note(models.Model):
    organization = models.ForeignKey(Organization, models.CASCADE)
    author = models.ForeignKey(settings.AUTH_USER_MODEL, models.PROTECT)
    text = models.TextField()
