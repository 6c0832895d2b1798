# Half-open connections ended the quorum for minutes

**Found by** an independent test. A firewall forgot the controllers' peer connections, and the quorum was lost for 166 s.

**Cause.** etcd 3.7.4 set its read and write timeouts in the transport's `Dial`, which `DialContext` overrides. So a Raft stream had no timeout on the side that reads it.

**Fix.** etcd 3.7.5, which applies the timeout of 5 s again.

**Cost.** None known. A stream to a peer that is paused for over 5 s is opened again.

**Test.** `TestQuorumReturnsAfterHalfOpenPeerConnections`.
