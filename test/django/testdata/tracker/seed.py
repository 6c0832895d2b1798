from django.contrib.auth.models import Permission, User

from tracker.models import Membership, Note, Organization


def create_organization(slug, admin_name, member_name):
    """Each user's password is "NAME-password"."""
    organization = Organization.objects.create(slug=slug)
    for name in (admin_name, member_name):
        user = User.objects.create_user(name, password=f"{name}-password")
        Membership.objects.create(organization=organization, user=user, is_admin=name == admin_name)
        Note.objects.create(organization=organization, author=user, text=f"seed of {name}")
        if name == admin_name:
            user.user_permissions.add(Permission.objects.get(codename="delete_note"))
