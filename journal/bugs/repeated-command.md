# A repeated command acted on a newer move

- **Found by** the independent check of the dashboard. A retried Revert reverted twice, Purge deleted another move's copy, and Pause undid a resume.
- **Cause:** the request named only the tenant, and only a start remembered its request ID.
- **Fix:** the request names the move, a start names the source of its plan, and the record keeps digests of the last 16 requests. The command's compare-and-swap checks all three.
- **Also fixed:** the page dropped an unseen notice, planned a moving tenant, missed paused moves, and removed backticks from keys. An abort now stores the mover's last figures.
- **Cost:** about 300 bytes in the record of a tenant that has had many commands.
- **Tests:** `TestCommandForAReplacedMoveIsRefused`, `TestRepeatedRequestDoesNotUndoALaterOne`, `TestAbortedMoveKeepsItsFigures`, `TestDashboardShowsTheCurrentMove`.
