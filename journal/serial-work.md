# The work before and after the copy

## Problem

Copy and verification together took as long as `hybrid`'s whole move. The rest of a move was serial.

## The timeline

`bench/move basic -size 1GB -unthrottled -streams 8 -native-schema -long-writers 0 -source-size 300MB -target-size 150MB -writes 300 -source-writes 100 -target-writes 100`,
PostgreSQL 18, data on tmpfs, everything on one 8-core virtual machine. One run with every statement logged, which itself costs about 10%:

| From, s | Work |
|---|---|
| 0 | The slot, the log reader and the first connections |
| 0.35 | Both catalogs, which a mover's later moves reuse |
| 0.72 | Settings, the fence and the comparison of definitions, which they also reuse |
| 1.05 | The first pass: 399 reads on the source and 703 probes on the target |
| 1.75 | The comparisons of the 48 larger tables |
| 2.20 | The sample |
| 2.44 | Export, import and the chunks' bounds |
| 2.80 | Copy and verification |
| 14.69 | The last comparisons |
| 15.14 | 149 vacuums and 245 analyses, 7.0 stream-seconds |
| 16.20 | The other gates, until the cutover at 16.48 |

## Vacuum during the copy

Two streams vacuum the verified tables while the copy runs. The gate is unchanged, and finds fewer than 32 tables left. Alternating runs, without the statement log:

| Seconds | Phase `ready` | Phase `copying` | Move |
|---|---|---|---|
| Before | 1.13; 1.28; 1.33 | 11.23; 10.83; 11.11 | 15.13; 14.51; 15.22 |
| Vacuum during the copy | 1.15; 0.95 | 10.33; 10.89 | 14.26; 14.41 |
| Also the small tables early | 0.29; 0.24; 0.38 | 12.09; 10.83; 11.04 | 15.06; 13.46; 13.83 |

Alone it takes little from the gate, because the small tables were copied last. With them early, the gate loses 0.95 s, and the copy gains back between nothing and all of that.
The copy's own spread is as large as the gain, so the moves' times do not separate the last two rows. Both rows include the overlapped preflight below.
The largest table stays first: on three streams it needs most of the move.
A stream runs statements for a second at a time, because after each release it waits for a chunk's copy to end.

In one later run with the statement log, 172 analyses were still left when the copy ended, and the phase `ready` took 0.52 s instead of 1.34.

## Overlapping the preflight's stages: no gain

The commit "Overlap the preflight's sample and definitions with its row checks" started the row checks before the definitions were compared, and the sample as soon as the sizes were known.
Preflight took 2.29, 2.30, 2.17, 2.34 and 2.21 s, against 2.37, 2.14 and 2.44 s. The log shows why. The first pass began only 0.03 s earlier, since the other catalog checks end about when the comparison does.
The sample did overlap the large comparisons, but they share 8 sessions and the cores, and together took 0.74 s instead of 0.69. It was reverted.
What remains is less work, not another order: a mover's first move spends 0.7 s on catalogs that later ones reuse.

## Small tenants: counted, not reduced

`bench/move throughput -tenants 24 -size 240MB`, with the other flags of [the small tenants' recipe](small-tenants.md) and every statement logged, once. The last 16 moves, with all cores busy,
so that the times include waits for a core:

| Per move, both cells | Statement time, ms | Share |
|---|---|---|
| The copy, with its chunk records | 4,190 | 34% |
| Verification and the copy audit: 105 scripts on each cell, and their records | 3,930 | 32% |
| The preflight's first pass: 399 reads and about 800 probes | 890 | 7% |
| The catalog's digests: 15 on each cell | 610 | 5% |
| Preparing sequences, once in four moves | 280 | 2% |
| Everything else | 2,310 | 19% |

The copy and the two comparisons are two thirds, and each visits every table on both cells. Nothing else reaches a tenth, and no check could be dropped, so nothing was changed.
The mover opened about 15 sessions per move on each cell. Sending each table to a session that already knows it was not tried.
