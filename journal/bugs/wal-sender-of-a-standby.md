# A mover took the WAL sender of a restarting standby

**Found by** an independent test. All WAL senders were in use. The waiting mover took the one that a standby's restart had freed, and then waited for that standby.

**Cause.** The mover connected whenever the server let it.

**Fix.** Before each stream it counts the free senders, and leaves one for each absent standby. It knows those from the hosts of the DSN and from inactive physical slots. Its status names `max_wal_senders`.

**Cost.** One query per stream.

**Remainder.** A standby with neither a slot nor an entry in the DSN is unknown. `move plan` does not report the shortage.

**Test.** `TestReaderLeavesAWALSenderToEachAbsentStandby`.
