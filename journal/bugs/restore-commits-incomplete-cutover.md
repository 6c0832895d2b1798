# A restore committed a cutover before its last steps

- **Found by** the independent check of administration: ticket numbers repeated.
- **Cause:** the drain record counted as proof of a complete target, but sequences and the global barrier follow it.
- **Fix:** the drain's transaction marks such an attempt as incomplete, and the mover clears the mark after the steps. `restore` reinstates the source of a marked attempt, two epochs later. A mark of completion would have misread the attempts of earlier movers.
- **Tests,** under test/bugs: `sequences/restore-commits-cutover-without-sequences.sh`.
- **Cost and limits:** one more commit on the target inside the pause, only with such steps. Not measured.
