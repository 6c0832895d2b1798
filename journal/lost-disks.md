# Controllers that return with an empty or old disk

## Problem

Raft assumes that a member keeps what it has acknowledged. Let a write reach only controllers 1 and 3, stop 3, and give 1 an empty or old
disk: 1 and 2 then form a quorum without the write. If that write was a commit, a route goes backwards. etcd refuses an empty member only
when a running peer tells it so, and notices an old disk only by a panic, if the leader has not changed.
`TestControllerWithLostWritesDoesNotVoteUntilItHasCaughtUp` builds this history.

## Options

| Option | Result |
|---|---|
| Rejoin as a learner on every start | Not built. It needs a quorum of the others, so two stopped controllers could never start again. |
| A counter of starts | Not built. It misses a snapshot that was taken and restored within one run. |
| A watermark that each member advances once per second, on its disk and then in the authority, and that its peers copy to their disks | Chosen. It costs one small file write and one etcd write per controller and second. |

Before etcd starts, the controller answers on the peer port itself, so that members can compare watermarks when none of them has a quorum.
A new cluster needs every peer to say that it is empty; otherwise a wiped member that starts first would look like a founder.

Not detected: a disk that is older than the latest state by less than the watermark's delay, about 2 s, or whose only reachable peer is as
old as it is. In the first case Raft's own check usually fires; its panic marks the disk as old for the next start.

## Restoring a backup

The cells are the evidence. Each route is advanced to the highest epoch at which a cell is active, and the counters go 2^20 above the
highest that any cell has seen, which covers leases that were issued and never used.

The first design aborted a cutover that it found half done. That is wrong: the lost authority may have committed it, and routers that saw
the new epoch would be sent backwards. It is now committed if the source is sealed and the target is drained by the same attempt and
generation. The source's epoch is advanced first, so that a delayed unseal fails.

A tenant that has left for a cell unknown to the backup gets no route, in place of the old one. Unfinished moves fail and are not resumed,
because an operator may have aborted them since the backup.
