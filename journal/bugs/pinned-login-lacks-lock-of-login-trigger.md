# A pinned login lacked the advisory lock of its login trigger

**Found by** an independent test.

**Symptom.** A new client held no lock, although a login trigger had taken one, if another client had used its backend before.

**Cause.** Only a backend's first hand-over keeps the triggers' state, but the login took any backend.

**Fix.** A login whose triggers create such state replaces a backend that has had a hand-over.

**Cost.** At most one connection for each such login, as without a router.

**Test.** `TestPinnedLoginGetsLockOfLoginTrigger`, which replaces a script that depended on a delay.
