# A disk of another authority counted as current

**Found by** an independent test, in two forms.

- After a restore, a controller came back with its earlier disk. It answered with old routes, or its higher Raft term ended the quorum of all three.
- The first controller of an authority that had grown lost its disk. Its `--peers` named only itself, so it founded a second authority, panicked, and then waited without end.

**Cause.** Watermarks restart at 0 in a new authority, and etcd's cluster token was a constant. So both authorities had the same cluster and member IDs.

**Fix.** The founding members agree on a [random ID](../authority-id.md), which is etcd's cluster token. A disk with another ID than a majority of the members is old.
A member that knows no peer first listens for the calls of others. If it has founded an authority anyway, and another one calls while it has no cell, it exits and joins at its next start.

**Cost.** A controller without peers starts two election timeouts later, 0.6 s by default. Founding takes up to three more polls of 0.1 s.

**Limit.** Two authorities that earlier releases have both founded have the same ID.

**Tests.** `TestDiskOfAnEarlierAuthorityIsReplaced`, `TestAuthorityWithoutAnIDIsUpgraded`, `TestFounderThatHasHeardNoPeerJoinsThemLater`, `intermittent/disk-from-before-restore-splits-authority`, `recovery/founder-with-empty-disk-starts-second-authority`.

**A regression of the first fix,** found by an independent test. A downgraded controller reports no ID, so it did not confirm a peer's disk. A running peer is now also recognized by etcd's cluster ID, if `--peers` still lists the founders. The test is `TestDowngradedControllerConfirmsADisk`.
