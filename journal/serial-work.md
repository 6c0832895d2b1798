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
