# Cells issued the same IDs, or IDs that did not fit

**Found by** the independent checks of migrations, of the documented limits and of the core.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| Both cells issued ID 1 in a new child table. | Only a table with fence triggers got its sequence offset. | The event trigger fences a new table by its rule in the file. | `sequences/new-child-table-ids-collide` |
| `ADD COLUMN id bigserial` numbered each cell from 1, and the revert failed. | The event trigger ran after the rewrite had used the sequence. | A `table_rewrite` event trigger offsets it first. | `sequences/added-serial-column-collides` |
| After `cell add`, inserts into an `integer` column failed with 22003. | `subject_id` named no table, so a `bigint` share began above 2^33. | Such a column limits every sequence until it is declared. | `sequences/cell-add-overflows-integer-reference` |
| After a remap, an upsert with the old ID added a second row. | Only references and updated rows were checked. | An insert is refused while a row has the ID's new value. | `remap/upsert-with-old-id-duplicates-remapped-row` |
| A direct write with an old ID changed a resident's row after `check_owner`. | The check read only `cellshift.tenant`. | It also reads the checked tenant. | `TestRemappedTenantCannotWriteWithOldIDs` |

**Wrong first.** I refused every insert with an ID in the old range. An existing test showed that an unused one is legitimate.

I also offset the sequence of every new table with a foreign key to a fenced one. The independent check of recovery then got other IDs on each cell for the seeds of a new `reference` table (`sequences/new-reference-table-gets-offset-ids`). Only a rule or a default column counts now.

**Cost.** With an undeclared column, shares are those of an `integer`, and IDs keep increasing across moves only for a quarter of that range. Each insert of a remapped tenant queries the mapping.

**Not fixed.** A read with an old ID still returns the resident's row. A new child table that the file does not list yet starts at the same ID on each cell until it has a share.

**A fault of this fix.** Shortly below 2^31, an unrelated `external_id` made a `bigint` sequence count as exhausted, and it got no share (`sequences/unrelated-integer-column-denies-bigint-share`). The guessed limit now ends at 15/16 of its range.
