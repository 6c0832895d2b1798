# A cutover between a parent's deletion and its reinsertion leaves the children behind (narrowed)

Superseded by [a wait without a timer](../orphans-block-a-cutover.md).

**Found by** a tester of references.

**Symptom.** Under a `parent` rule without a foreign key, the tenant replaces a parent in two transactions. After a cutover between them, the new parent has no children. They stay on the source.

**Cause.** A row whose parent is absent has no tenant, so a round deletes it from the copy.

**Narrowed.** The mover remembers for 5 s each of the tenant's parent keys that a round finds absent on the source. While a cutover is allowed, each round searches for their children without an owner. A result delays the attempt, or aborts it in a final round. That covers two consecutive transactions, for which the freeze itself opens the gap: it lets the `DELETE` commit and holds the `INSERT`.

A client that replaced one parent in a loop, 10 ms apart, lost its children at the second flip without the wait. With it, they survived six flips, each of which took at most 3 s.

**Cost.** A cutover within 5 s of such a deletion waits for the rest of that time. A tenant that left children eight times a second moved after 16 s, when the limit of 15 s ended the wait. A final round that deletes a parent whose children have no foreign key has one more round trip. The fence and the protocol's states are unchanged.

**A regression, fixed.** A tester of the fix starved a cutover for over 60 s with a job that deleted each child 300 ms after its parent. One empty search restarted the limit, and the attempt that followed it met the next parent. Now only 15 s without any such children restart it. The price is that a tenant which replaces parents so often that every attempt of those 15 s meets one can still lose children (`parent-first-deletions-starve-cutover.sh`).

That correction first counted the 15 s from the first search with children, so they could pass while a long writer blocked the cutover. They now start when the wait takes effect (`replacements-behind-long-writer-use-up-wait-for-parent.sh`). They can still pass while a later gate blocks it.

**Why the rest is not fixed.** Up to the cutover, a slow replacement equals an ordinary deletion that leaves history rows. So a complete fix must treat both alike:

| Option | Objection |
|---|---|
| Wait without a limit | Every application that keeps rows of deleted parents could never move. Built and undone: the open script passed, and the move of a tenant with one history row never ended. |
| Move the orphans with the tenant | It is right for both histories. But the source's rule, the copy, verification and the purge would all have to read `cellshift.deleted_key`, whose records expire, and on the target the key can be a resident's. Only reasoned. |
| Record the deletions in `cellshift.boundary_write` | It would survive a restart of the mover, and cover a parent that no round has copied. But each deletion would write another row, and a record's time precedes its commit. Only reasoned. |

**Test.** `references/parent-that-is-replaced-at-cutover-loses-children.sh` and `internal/mover/edges/deleted_keys_test.go`. `references/children-of-reinserted-parent-stay-behind.sh` reinserts the parent after the wait has ended, and is expected to fail.
