# `cell remove` unfenced an old copy, or left no owner

- **Found by** the independent checks of administration and ownership. After both cells were removed and added, the old copy was the owner. A forced removal of a target between commit and activation deleted the route.
- **Cause:** the removal asked only the authority, ignored copies of a tenant without a route, and completed any commit.
- **Fix:** it reads the cell's fence rows, refuses an owner whose tenants have old copies, and rolls back an uncompleted commit to the removed cell.
- **Tests,** under test/bugs: `cell-remove-unfences-old-copy.sh` (two), `recovery/lost-target-before-activation-leaves-no-owner.sh`.
- **Cost and limits:** a purge must precede the removal of an owner. `--force` still unfences a copy.
