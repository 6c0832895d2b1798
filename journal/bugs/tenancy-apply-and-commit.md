# `tenancy apply` was not ordered with a commit

- **Found by** the review of admitted limits, from the code. A purge could use other rules than its move.
- **Cause:** the check of the copies and the write of the file were separate, and a commit did not say which file its attempt had used.
- **Fix:** each commit rewrites a mark, on which the file's write is conditional. A commit carries the file's digest, is conditional on the file's revision, and otherwise becomes an abort.
- **Cost:** one more key in the commit's transaction. A new file aborts an attempt in progress.
- **Tests:** `TestTenancyFileIsCheckedAgainAfterACommit`, `TestAttemptUnderAnEarlierTenancyFileIsAborted`.
