# Two customers got one key

- **Found by** the independent checks of documented limits, ownership and administration. One customer read another's rows after a prepared sign-up, a sign-up on a silent cell, or a forced removal. A failed `tenant create` left the only customer without a route.
- **Cause:** the search for a new key skipped a cell after 2 s. A new cell did not fence keys without a route, and a lower epoch counted as proof of a move. The first claim won even without a root row.
- **Fix:** a claim stays pending until every cell is searched, unless the key is a UUID or comes from the cell's own sequence share. Cells fence the keys of an owner that is not registered. A row from before the last claim is a duplicate, unless its cell is a recorded former owner. A pending claim goes to the only cell with a root row.
- **Cost:** while a cell is down or has a prepared sign-up, a chosen key gets no route, and `tenant create` asks to be repeated. Direct writes on the claiming cell continue.
- **Not fixed:** without controllers, two cells accept the same chosen key (`sign-ups/sign-up-without-controller-has-two-owners.sh`). Neither is routed, and both customers' rows are kept. A cell that can reach nobody sees the same history whether or not another cell has accepted the key, so it must accept in both cases or refuse in both. A fix therefore refuses, on all cells but one, a plain `INSERT` of a chosen key that no controller has granted. That is how applications sign up today.
- **Tried, and not kept:** `check_sign_up` refused every unregistered key. The script passed, but with healthy controllers the plain sign-ups of two of the five other sign-up scripts failed. Exempting UUIDs and the cell's sequence would still refuse every slug, ULID or snowflake key unless the application first calls `tenant create`, and stop those sign-ups whenever the controllers or any cell are down. Refusing only while no controller is connected leaves the second in which two cells can accept a key under running ones.
- **Tests:** under test/bugs, `documented/prepared-sign-up-*`, `sign-up-on-silent-cell-*`, `sign-ups/sign-up-takes-key-of-removed-cell.sh`, `sign-ups/failed-tenant-create-unroutes-sign-up.sh`; `TestOnlyGeneratedKeysAreRoutedWhileACellIsDown`.
