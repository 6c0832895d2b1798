// Package gitlab moves a top-level namespace in GitLab 15.3's schema, under writes.
//
// The schema is not in this repository. Set CELLSHIFT_GITLAB_STRUCTURE to the path of
// GitLab's db/structure.sql; without it the test is skipped.
//
// The test uses none of Cellshift's ownership code. It knows the tenant's rows by
// construction: they are the rows that the source gained after all neighbours were seeded.
package gitlab
