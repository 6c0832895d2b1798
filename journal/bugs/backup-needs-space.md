# `backup` failed while etcd was out of space

- **Found by** the independent check of the operator's tools.
- **Cause:** the audit event had to be stored first.
- **Fix:** under that alarm, a backup is recorded only in the controller's log.
- **Test:** test/bugs/recovery/backup-fails-under-etcd-space-alarm.sh.
