# A login trigger overrode the settings of Cellshift's sessions

**Found by** a review and two independent tests.

**Symptoms.**

- With `SET extra_float_digits = 0` in a login trigger, a table in text format got rounded floats. Both cells hashed the rounded text, so every check passed, and the purge deleted the originals.
- `timezone` in a DSN, or `PGTZ`, made equal tables differ.
- `default_transaction_read_only = on` stopped a purge.
- A login trigger that writes failed every preflight.

**Causes.** The settings were only startup parameters, which precede the trigger. The DSN's `timezone` and the pinned `TimeZone` were both sent, in random order. The read-only default was not pinned, except in preflight, where it was on already during the login.

**Fix.** `setUpSession` in package `pg` runs after each login and in each reset. It resets the role and all settings, and reads the pinned ones back. `ParseConfig` removes other spellings of a pinned name, and pins the read-only default. Preflight becomes read-only after its login. The two sessions that read the application's defaults keep the trigger's settings.

**Rejected.** `SET` for each pinned name. `RESET ALL` also undoes the settings that nobody has thought of, and keeps a caller's own startup parameters. `event_triggers = off` needs a superuser, and would disable the fence's event triggers.

**Cost.** One more round trip per connection before PostgreSQL 17, and in a reset on those versions. From 17 it replaces an existing one.

**Tests.** `internal/pg/settings_test.go`, and `TestLoginTriggerThatWritesBlocksNoMove` in `internal/preflight`.
