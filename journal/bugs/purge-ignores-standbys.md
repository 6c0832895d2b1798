# A purge trusted the owner's primary alone

- **Found by** the independent check of documented limits. After a purge and the promotion of a silent standby, neither cell had the tenant.
- **Cause:** only the source's hosts were asked, and only before the cutover.
- **Fix:** the cutover also waits for silent hosts of the target. The purge waits for every listed standby of the owner, stopped or not.
- **Tests,** under test/bugs: `standbys/purge-ignores-silent-standby-of-target.sh` and `target-failover-without-final-round-refuses-tenant.sh` (the cutover), `purge-ignores-stopped-standby-of-owner.sh` (the purge).
- **Cost and limits:** moves and purges wait for such hosts. A deposed primary and a standby that the DSN omits are not asked.
