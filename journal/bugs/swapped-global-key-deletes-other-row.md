# A global deletion removed another row after its key had swapped names

**Found by** a review, as a lead.

**Symptom.** A migration exchanged the names of a global table's key and another column. Until the controllers noticed, a replica applied a deletion to the row with that value in the other column, with its cascade.

**Cause.** The home's trigger and the replicator name the key's columns.

**Fix.** While a key's name belongs to another column than at the last installation, and the former column is still unique, the replicator waits and the home refuses deletions of referenced rows. A swap that also moves the primary key, as in a conversion to `bigint`, is not affected.

**Cost.** One catalog query for each table in each synchronization, and one in each deleting transaction.

**Test.** `TestDeletionAfterItsKeyHasSwappedNamesSparesOtherRows`.
