# A rejoining controller exited if a peer was behind

**Found by** a run of `TestDiskOfAnEarlierAuthorityIsReplaced` under random pauses, once in 10 runs. The controller exited with "error validating peerURLs", and joined only at its next start.

**Cause.** etcd takes a new member's ID from the first peer that answers. The controller started it as soon as one peer had applied the addition.

**Fix.** It first waits, for up to 8 s, until each peer that it has heard lists the learner under one ID. Without that comparison, a peer that still listed the learner of `member add` passed, and etcd stopped as a removed member.

**Cost.** One more query of the peers per rejoin.

**Test.** That test covers it only by chance, since no failpoint delays etcd's application of an entry.

**A second race** showed in `TestMemberIsReplacedAtAnotherAddress`, once in 12 such runs. Two transmissions of one `member add` both found the member absent, and one failed with "member ID already exist". That error now makes the controller read the members again.
