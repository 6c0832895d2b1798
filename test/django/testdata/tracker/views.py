from functools import wraps

from django.conf import settings
from django.contrib import auth
from django.contrib.auth.models import User
from django.db import IntegrityError, OperationalError, connection
from django.http import HttpResponse, HttpResponseForbidden, JsonResponse
from django.urls import path

from tracker.models import Membership, Note, Organization


class TenantMiddleware:
    """With routers.py, the only code that is specific to Cellshift."""

    def __init__(self, get_response):
        self.get_response = get_response
        from inspect import unwrap
        from django.contrib.postgres import signals
        # These cache OIDs for the whole process, and each cell has its own.
        signals.get_hstore_oids, signals.get_citext_oids = unwrap(signals.get_hstore_oids), unwrap(signals.get_citext_oids)

    def __call__(self, request):
        database = settings.DATABASES["default"]
        connection.settings_dict = {**database, "NAME": f"{database['NAME']}@{request.path.split('/')[1]}"}
        return self.get_response(request)

    def process_exception(self, request, exception):
        is_retryable = getattr(exception.__cause__, "pgcode", None) == "40001"
        return HttpResponse(status=503) if is_retryable else None


def require_membership(view):
    @wraps(view)
    def handle_request(request, slug):
        membership = Membership.objects.filter(organization__slug=slug, user_id=request.user.pk).first()
        return view(request, membership) if membership else HttpResponseForbidden()

    return handle_request


def log_in(request, slug):
    user = auth.authenticate(username=request.POST["username"], password=request.POST["password"])
    if user is None:
        return HttpResponseForbidden()
    auth.login(request, user)
    return HttpResponse()


def sign_up(request, slug):
    try:
        User.objects.create_user(request.POST["username"], password=request.POST["password"])
    except IntegrityError:
        return HttpResponse(status=409)
    return HttpResponse()


def join_organization(request, slug):
    Membership.objects.create(organization=Organization.objects.get(slug=slug), user=User.objects.get(username=request.POST["username"]), is_admin=False)
    return HttpResponse()


@require_membership
def get_profile(request, membership):
    user = request.user
    return JsonResponse({"username": user.username, "is_admin": membership.is_admin, "permissions": sorted(user.get_all_permissions())})


@require_membership
def change_password(request, membership):
    request.user.set_password(request.POST["password"])
    request.user.save()
    auth.update_session_auth_hash(request, request.user)
    return HttpResponse()


def delete_account(request, slug):
    try:
        request.user.delete()
    except OperationalError as error:
        if error.__cause__.pgcode != "55000":
            raise
        return HttpResponse(str(error), status=409)
    return HttpResponse()


@require_membership
def create_note(request, membership):
    Note.objects.create(organization_id=membership.organization_id, author=request.user, text=request.POST["text"])
    return HttpResponse()


@require_membership
def list_notes(request, membership):
    notes = Note.objects.filter(organization_id=membership.organization_id).select_related("author")
    return JsonResponse([f"{note.author.username}: {note.text}" for note in notes], safe=False)


urlpatterns = [
    path("<slug>/login", log_in),
    path("<slug>/sign-up", sign_up),
    path("<slug>/join", join_organization),
    path("<slug>/profile", get_profile),
    path("<slug>/password", change_password),
    path("<slug>/delete-account", delete_account),
    path("<slug>/notes/new", create_note),
    path("<slug>/notes", list_notes),
]
