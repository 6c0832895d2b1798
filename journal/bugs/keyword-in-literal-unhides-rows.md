# A keyword in a literal showed the rows that `hide_unowned` hides

**Found by** the independent check of the documented limits, with `WHERE path <> 'update'`. A framework's query comment has the same effect.

**Cause.** The policy searched the whole text for the keywords of a write.

**Fix.** It first removes literals, quoted names and comments from a client's statement. A regular expression cannot nest, so an escaped quote, a dollar quote or a nested comment leaves the text as it is, and the statement can count as a write as before.

**Tests.** `test/bugs/direct-clients/hide-unowned-shows-old-copy-for-word-update.sh`, and the texts that try to hide a write in `internal/cell/fence/hidden_rows_test.go`.
