# The authority's ID

A controller must tell a disk of its authority from one of the authority before a restore, and before etcd starts. [The bug](bugs/disk-of-another-authority.md) showed that watermarks cannot. These options were compared by reading etcd 3.7's source; only the last was built.

| Option | Why not |
|---|---|
| Copy the store's existing random identity into `member.json` | It needs no agreement. But Raft would still accept the other authority's messages, so a founder that has heard no peer could vote with an empty log. |
| One founder picks a cluster token, and the others join it as an existing cluster | etcd refuses such a join until a cluster version is decided, which needs a quorum. |
| Each founder picks a token, and the smallest wins | A founder that loses its disk meanwhile can win with a new token, after another has started with the old one. |
| **The founder with the first name picks the token; each starts once all report it** | Chosen. A new cluster already needed every peer, so this adds only polls. |

Data and peers of earlier releases report no ID, and count as having the former constant token. A rolling upgrade therefore changes nothing, and the next restore gets a random ID.

A disk is discarded only for a majority of its members. With "any ready peer", a founder that had started an empty authority by itself would have taken a restarting member along.

A founder that lists only itself cannot tell its first start from the loss of its disk. The others' etcd calls it every 0.1 s and sends its own URL, so it listens for that. Requiring a flag for the first start would be certain, but would break every existing deployment's manifest.
