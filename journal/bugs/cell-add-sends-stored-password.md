# `cell add` sent a stored password to another server

**Found by** an independent test.

**Symptom.** `cell add` with a registered name and an unrelated server was refused, but had first logged in there with the cell's stored password. The fix's test showed the same for a new name whose DSN had a registered cell's address as its second host.

**Cause.** The role was installed with the password of the record that had the name or any of the hosts. The identity was compared afterwards.

**Fix.** The superuser's session compares the identity first. Another cell's password is used only if its record has every host of the DSN.

**Cost.** Two more queries in `cell add`, and one more connection to a registered cell whose identity matches.

**What remains.** A server that imitates a cell's identity is taken for its replacement if that cell is unreachable, or if it also reports the cell's exact start time.

**Test.** `test/bugs/access/cell-add-sends-stored-password-to-other-server.sh`.
