# A demoted primary kept its slot

**Found by** the independent check of the operator's commands. After a switchover during a move, the former primary retained WAL as a standby, also after the purge.

**Cause.** Only the primary's slot was watched.

**Fix.** The monitor drops Cellshift's slot on the listed standbys once the replaced primary has returned as one, and at the start of each session.

**Cost.** One connection to each host at those times. A server that the DSN omits keeps its slot up to `max_slot_wal_keep_size`.

**Test.** `test/bugs/standbys/demoted-primary-keeps-slot.sh`.
