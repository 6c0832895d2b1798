# An application's event trigger failed the changes of state

**Found by** the independent check with real applications. After an event trigger with an unqualified table name was added, neither the cutover nor the abort ended.

**Cause.** A change of state replaces functions, which fired the trigger without the application's `search_path`. Only the installation skipped such triggers.

**Fix.** `execute_without_event_triggers` runs that DDL in replica role if the cell has such a trigger, and restores the role.

**Cost.** On such a cell the session loses its cached plans. A trigger that is `ENABLE ALWAYS` still fires.

**Test.** `test/bugs/purge/event-trigger-blocks-cutover-and-abort.sh`.
