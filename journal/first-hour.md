# The first move of a real application

Redmine 5.0.4, Debian's package, has 54 tables and no foreign key. The trial has three projects with a subproject each, and an administrator who comments in all.
Its first correct move had taken 28 commands and 32 edits. An edit is one changed entry of the tenancy file, or one addition to the application.

| Draft | Open lines | `users` |
|---|---|---|
| Before | 7 tables, 28 columns | `shared`, which the administrator blocks |
| With naming conventions, single-table inheritance and polymorphic samples | 4 tables, 4 columns | `global` |
| With lookup tables `global` too | 1 table, 4 columns | `global` |

The conventions were written after reading Redmine's columns, so this result is tuned. Matching by values alone was rejected without a trial: small integer keys are contained in most tables. Values can only refute a name.
`documents.category_id` shows why the order matters: the only table ending in `categories` has its values, and is the wrong one.

| Application | Commands | Edits | Check |
|---|---|---|---|
| Redmine | 7: infer, apply, two `cell add`, the printed deletion of the second cell's seeds, `cell add` again, `move start` | 7: five in the file, and in the application the tenant of a request and two models on the home | 58 issues created over HTTP by one user in two projects, across a move, a revert, a move and a purge: each exactly once, no failed request. The row counts of all owned tables are as expected. |
| Plausible's `structure.sql`, untuned, with rows written for the trial and no application | 7, with a second `apply` and `cell add` | 12 in the file: 5 tables, 6 text columns with other systems' IDs, and one global table without a key | The move and the purge; a user of two sites is on both cells. |

The draft now leaves a global table without a key open, which saves those two commands and no edit. Text columns called `*_id` stay questions, although all six were answered with `none`.

## Found on the way

- The remedy for a contended user did not load if another rule had `users` as its last parent. It now prints that rule too.
- `cell add` offered `tenancy apply --prefer-home`, which cannot reach a cell that is not registered. Every Rails installation seeds an administrator with its own timestamps.
- A polymorphic rule had only the types of the day of the draft. An attachment of a later type had no tenant, and a move passed without it. Preflight now looks for such types in a sample;
  a whole scan for each move was rejected for its cost.

## GitLab

Its schema cannot be in the repository, so the test derives one from the example's rules. Continuous transfers had never reached a flip on the real one.
The writer at first stopped at any refusal, so a hold could have left the cutover an idle tenant; it now continues until the seal. Two such runs on a loaded machine compared
3,169 and 3,691 rows in 457 tables, after 208 and 283 transfers. They took 60 and 80 s; in an earlier run the two `cell add` took 33 s.
The real `structure.sql` was not available, and has not been run since the reference checks exist.
