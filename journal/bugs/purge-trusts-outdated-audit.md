# A purge trusted an audit that the owner's restore had outdated

- **Found by** the independent check of the operator's tools: after the restore of the owner and of the authority, a purge deleted the only copy of a row.
- **Cause:** only a replication job noticed that the owner had lost commits, and `restore` kept passed audits while it dropped that job. A purge that replaced the job had the same gap.
- **Fix:** `restore` marks a passed audit as interrupted, and a purge makes the same comparison of ledgers as a replication job.
- **Cost and limits:** after `restore`, each purge audits again, and `--auto-purge` waits for `move audit`. An owner that is restored after the reverse replication has ended is not noticed; its lost writes precede the audit's result only if the restore goes back that far.
- **Tests,** under test/bugs/operator: `purge-after-restore-trusts-outdated-audit.sh`, `purge-precedes-notice-of-lost-commits.sh`.
