# An oversized tenant key stopped all registration

- **Found by** the independent check of access. After a refused `tenant create`, every cell reported an error, and `cell add` failed.
- **Cause:** the authority stored the claim before a cell had to index the key, and one bad row failed each batch. Once a failed search withheld routes, it also stopped other sign-ups.
- **Fix:** `tenant create` refuses more than 2,000 bytes. A batch is bisected to omit such a key of an earlier release.
- **Test:** test/bugs/access/refused-tenant-key-stops-registration.sh.
