# Wide rows without a key inflated the mover's memory

**Found by** the independent check of replication.

**Symptom.** 60 MB of rows took 1.1 to 1.4 GiB.

**Cause.** The key of such a table can contain a whole text, each statement of a round repeats the keys, and batches were bounded by count only.

**Fix.** A key beyond 256 bytes counts as one change per 16 bytes, in the reader's buffer, in bundles and in the spool's pages. The peak was 175 MiB. One change per 64 bytes still took 427 MiB. Omitting the text from the key was rejected: it changes which rows are replaced and assigned together.

**Cost and limits.** Such a bulk write takes more rounds, and its texts are still logged.

**Test.** `replication/wide-rows-without-key-exhaust-mover-memory.sh` in `test/bugs`.
