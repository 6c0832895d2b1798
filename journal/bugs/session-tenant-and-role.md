# A session kept the wrong tenant or role

**Found by** the independent check of clients. The scripts are in `test/bugs/clients`.

| Script | Cause | Fix |
|---|---|---|
| `reset-after-rollback-keeps-tenant` | The tag ROLLBACK discarded the request's later assignments too. | Only an error voids the pending tenant. DISCARD ALL counts as a commit. |
| `session-authorization-reset-drops-startup-role` | That reset also resets the role. | The startup role is restored. After DISCARD ALL in a pipeline, the restoration commits at once. |
| `binary-parameter-names-other-tenant` | A parameter's bytes were taken as text. | Its format, type and casts are evaluated. |
| `multibyte-encoding-reads-old-copy` | Guards were omitted under encodings whose trailing bytes can be ASCII. | Those bytes are masked before the scan, and the exception is deleted. |

**Cost.** A tenant key in `set_config` with a type or cast that the router cannot evaluate, such as a domain, fails with 0A000.
