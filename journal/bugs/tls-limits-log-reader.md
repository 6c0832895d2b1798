# With TLS, the log reader took under 1,000 messages a second

**Found by** a tester.

**Symptom.** A tenant with a few hundred transactions a second never cut over if the cell's DSN used TLS.

**Cause.** The reader sleeps for 1 ms after a short read, so that the walsender need not wake it for each message. It lay above TLS, where every read returns one message.

**Fix.** It now wraps the socket, below TLS, with its buffer.

**Cost.** A few milliseconds in the handshake.

**Test.** `test/bugs/replication/tls-limits-log-reader.sh`.
