# `move restore` wrote values into other columns

- **Found by** the independent check of administration: after one column was dropped and another added, a token became a display name.
- **Cause:** a preserved row is text with positions only.
- **Fix:** the record also has the columns' numbers and names, and a key is refused unless they still match. Numbers follow a rename, and names a restored dump.
- **Limits:** such a key must be written manually. A record without a layout is refused if its table has a dropped column.
- **Test:** test/bugs/recovery/move-restore-shifts-columns.sh.
