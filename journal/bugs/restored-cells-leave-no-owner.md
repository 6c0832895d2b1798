# A restored cell left a tenant without an owner and without a working remedy

Found by the independent check of the operator's tools, in three variants. In each, a complete copy existed and `move revert --accept-lost-writes` refused it.

| Script in test/bugs/operator | Cause | Fix |
|---|---|---|
| `owner-restored-to-mid-copy-cannot-be-replaced` | Every `importing` row at the previous epoch counted as a missed activation, which fails forever without the drain record. | Only a row that has recorded the committed attempt counts. Any other is a lost move. |
| `restored-copy-from-two-moves-ago-cannot-be-served` | The command tried only the previous owner if the authority knew one, and a forced seal recorded no departure. | It falls back to the latest complete copy, and `force_seal` writes `departed_epoch`. |
| `restored-rows-of-returned-tenant-cannot-be-served` | The search skipped the owner's cell. | It includes it. The recorded move then has the same source and target. |

A previous owner that does not answer is no reason to fall back, because its copy is probably the newest.
The fixes cost one more session for that command, and one row update in a forced seal.
