# A sealed tenant stayed refused without a controller and a mover

- **Found by** the independent check of documented limits, which killed both between the seal and the commit.
- **Cause:** only they could void an attempt, because a void and an unseal need Cellshift's role.
- **Fix:** a router that is cut off from the controllers does both with its client's role. The mover gives the target a secret, and the source its digest. The source shows the digest 2 s after the seal, the target voids for that digest, and returns the secret once the void has committed. The source unseals for the secret. The model needed no change: its `break_ties` is any process, at any time.
- **Wrong first designs:** returning the secret from the void lets a caller roll the void back and keep the secret. A void without the digest lets any role hold the lease's lock after an aborted attempt.
- **Cost:** one more `UPDATE` in two existing transactions of the pause.
- **Limits:** a role that can both dump the schema `cellshift` and change tenants' rows can read the secret. Direct clients alone do not end the attempt. If the target is unreachable or has restarted, it may have been activated, and no fix exists.
- **Tests:** test/bugs/cutover/sealed-tenant-is-refused-without-quorum-and-mover.sh, `TestApplicationRoleUnsealsOnlyAfterACommittedVoid`.
