# The audit log showed a call that had died as `ok`

**Found by** an independent test.

**Cause.** The event was stored before the call, and again only after an error. An event without an error was printed as `ok`.

**Fix.** The first version has the error `outcome unknown`, which the result replaces. A backup has its own event in that state.

**Cost.** One more write to etcd for each successful operator's call, limited to 2 s.

**Test.** `TestAuditLogDoesNotReportAnUnfinishedCallAsSuccessful` in `test/controller`.
