// Package gitlab moves a top-level namespace under the rules of examples/gitlab, under writes.
//
// GitLab's schema is not in this repository. By default the test derives one from the rules: all 581 tables and
// their links, without GitLab's other columns, references, partitions and triggers. Set CELLSHIFT_GITLAB_STRUCTURE
// to the path of GitLab 15.3's db/structure.sql to use that instead.
//
// The test uses none of Cellshift's ownership code. It knows the tenant's rows by
// construction: they are the rows that the source gained after all neighbours were seeded.
package gitlab
