# A bulk write failed in another client encoding

**Found by** the independent check of replication. With `client_encoding = LATIN1`, an UPDATE of over 2,000 rows failed with `22P05` if a parent key had a character outside that encoding.

**Cause.** `get_cache_token` hashed the result of `array_send`, which converts text to the client's encoding.

**Fix.** It hashes the array's text in the database's encoding.

**Test.** `test/bugs/replication/bulk-write-fails-in-other-client-encoding.sh`.
