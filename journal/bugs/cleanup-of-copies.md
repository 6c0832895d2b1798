# Old copies were purged too early, never, or blocked a move

- **Found by** the independent checks of administration and ownership.
- **Causes:** `move audit` replaced the time until which `--auto-purge` waits. After `restore`, a partial copy was audited as if it had been served, which fails under a remap. A queued move waited for the cleanup of a stopped previous owner.
- **Fix:** the record keeps that time, and lists the copies that were never served, which a purge deletes without an audit. The cleanup of an unreachable cell is postponed until it returns.
- **Tests:** under test/bugs, `purge/audit-triggers-early-auto-purge.sh`, `partial-copy-of-remap-*`, `cutover/stopped-previous-owner-blocks-onward-move.sh`.
