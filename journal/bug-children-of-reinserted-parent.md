# A cutover between a parent's deletion and its reinsertion leaves the children behind (open)

**Found by** a tester of references.

**Symptom.** Under a `parent` rule without a foreign key, the tenant replaces a parent in two transactions. After a cutover between them, the new parent has no children. They stay on the source.

**Cause.** A row whose parent is absent has no tenant, so a round deletes it from the copy.

**Why it is not fixed.** Up to the cutover this equals an ordinary deletion that leaves history rows. None of these options has been built:

| Option | Objection |
|---|---|
| Wait for the parent | Every application that keeps rows of deleted parents could never move. |
| Wait some seconds after each deletion | It only narrows the gap, and a busy tenant never cuts over. |
| Move the orphans with the tenant | It is right for both histories. But the source's rule, the copy, verification and the purge would all have to read `cellshift.deleted_key`, whose records expire. |

**Test.** `documented/children-of-reinserted-parent-stay-behind.sh` is expected to fail.
