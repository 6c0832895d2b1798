# The upgrade failed a statement that had waited for it

**Found by** one run of `TestUpgradeOfALiveCluster` on a loaded machine: "function cellshift.describe_server() does not exist".

**Cause,** from reading the code. The earlier `require_confirmed_server` waits for the upgrade's lock on its table, and then calls a function that the upgrade has dropped.

**Fix.** The function stays, and raises the refusal `unconfirmed`, which routers retry. It cannot return a result, because the earlier caller also reads a dropped column.

**Test.** `TestConfirmationCheckOfFormatVersion4GetsARetryableRefusal` makes that call. No test forces the race itself.
