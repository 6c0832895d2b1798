# Refusing a rule change while a cell holds a copy

## Problem

A rule that takes rows from a tenant strands them on every fenced copy: no rule selects them again, so no purge deletes them.
`tenancy apply` loaded the stored file and the new one against each cell, and compared the results. It ignored two errors:

- After any rename the stored file no longer loads, which is exactly when operators apply a new one. Every change was then accepted, also of the root.
- An unreachable cell was skipped, and got the file later without a check.

A renamed default column had the same effect without an error, since its table was unclassified under the stored file.

## Options

| Option | Result |
|---|---|
| Refuse when the stored file does not load | Not built. The move cannot finish without the new file. |
| Rewrite the stored file's names, then load it | Not built. Every field of the file would need a case, and a default column is renamed per table. |
| **Store each rule in the fence's definition** | Chosen. The fence already follows renames by OID and column number for its triggers, and keeps a table that has lost its rule. |

An alternative whose column or parent was dropped is left out of the comparison: no file could keep it, and a purge needs a file that loads.
For an unreachable cell the authority's records say whether it may hold a copy. A fence of format version 2 has no rules,
so a cell with a copy refuses every file until its fence is upgraded. If a rename has made the stored file unloadable by then, it must be undone first.

The other ignored errors of the controller, the mover and the fence were listed with `grep` and skimmed. None was found to skip a check.
