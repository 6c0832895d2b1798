# guard_app_role follows register_cells. It applies that tenancy file with the role app in guarded_roles.
guard_app_role() {
  echo 'guarded_roles: [app]' >>"$work_directory/tenancy.yaml"
  apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
}
