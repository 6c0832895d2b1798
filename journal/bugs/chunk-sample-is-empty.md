# A table's chunks were planned from an empty sample

**Found by** CI: `TestSmallParentOfADividedTableIsAnalyzedOnTheTarget` failed once, with statistics for the child and none for its parent.

**Cause.** The planner sampled 200 rows per chunk, but `TABLESAMPLE SYSTEM` selects pages, and a page holds 226 narrow rows. The test's table has five chunks of data.
2,000 plans gave it 1 to 14 chunks, and one chunk in 33 (1.7%). The table then counted as undivided, so its parent was not analyzed. A 16 MB chunk of such rows rested on one sampled page too.

**Fix.** The sample has at least 8 pages per chunk. With the tests' chunks of 64 KiB that is the whole table, so their plans are exact.

A fixed seed (`REPEATABLE`) for every sample was rejected, by reasoning: each partition would then select the same page numbers, so a table of many small partitions would be sampled wholly or not at all.
The other page samples read at least 128 pages, or 4,000 rows.

**Cost.** The plan of a table with narrow rows reads up to 0.4% of its pages instead of 0.05%.

**Test.** `TestEveryPlanDividesATableOfNarrowRows`.
