# A silent standby prevents a cutover

**Found by** the independent check of documented limits. The move waited for all 120 s, and named the host and the remedy.

**Cause.** A cutover waits until every listed standby of the source that may be running has answered.

**Tried, and not kept.** My guess was that the wait had become needless, since a promoted server now serves nobody before its confirmation. Without it the move finished. I then resumed the standby except for its WAL receiver, as in a partition. A direct `check_owner` passed there, and read 0 after the new owner had acknowledged 7.

**Why no timeout either.** A standby that has lost power and one that is cut off look the same to the mover. The second stops passing `check_owner` only at its `wal_receiver_timeout`, which the mover cannot read and which can be 0. So the wait trades a hang with a printed remedy against a stale read.

**Test.** `test/bugs/standbys/silent-standby-blocks-cutover.sh`, an expected failure.
