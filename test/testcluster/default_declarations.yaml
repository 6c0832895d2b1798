# The declarations that a test's tenancy file gets unless it has the key itself. Each takes one line.
# WriteTenancyFile and apply_tenancy of test/bugs/lib.sh append them.
unique_per_cell: ["*"]
unguarded_roles: ["*"]
allowed_logical_slots: ["*"]
trusted_owners: ["*"]
sign_up_cells: ["*"]
