# A sealed tenant with only direct clients stayed refused

**Found by** the independent check of ownership. The controller and the mover died between the seal and the commit.

**Cause.** A router ended such an attempt only for a request that it had to retry.

**Fix.** A router without controllers also tries once a second for each attempt that it has seen open, with the next user of its users file. The protocol is unchanged.

**Cost.** One query per cell and second for each such tenant, until the controllers return.

**Remainder.** It needs a router that has seen the attempt, and that can log in with a role which may write. With only a verifier in the users file, that takes an earlier login of a client.

**Test.** `test/bugs/cutover/sealed-tenant-refuses-direct-clients-without-controller.sh`.
