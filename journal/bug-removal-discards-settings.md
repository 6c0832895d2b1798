# `cell remove` deleted the settings that `cell prepare` had saved

**Found by** the independent check of the operator's tools.

**Symptom.** After a removal and a new `cell add`, `cell prepare --restore` changed nothing and exited with 0.

**Cause.** The only record is in the schema that the removal drops.

**Fix.** The removal refuses and names the command. It does not restore them itself, since that needs a superuser's DSN, which the controllers may lack.

**Test.** `test/bugs/operator/cell-remove-discards-original-settings.sh`.

**Cost.** One more command before a removal.
