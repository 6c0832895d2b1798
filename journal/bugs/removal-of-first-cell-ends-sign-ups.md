# The removal of the first cell ended sign-ups with chosen keys

**Found by** an independent test. Without `sign_up_cells`, no cell accepted a chosen key after the first one was removed.

**Cause.** Each cell stores once whether it is the first.

**Fix.** `cell remove` marks the oldest remaining cell before it uninstalls the first, and fails without `--force` if it cannot.
The monitor must not do that whenever no cell has the mark: during a recovery without a backup, the first cell is open and may not be registered yet.

**Cost.** One session per cell in that removal.

**Test.** `sign-ups/removal-of-first-cell-ends-sign-ups`.

**A regression of the first fix,** found by an independent test. It also handed over after the forced removal of an unreachable cell, which kept its own mark. After `cell add`, both cells accepted one key.
Such a removal now hands nothing over, so the operator sets `sign_up_cells`. `cell add` also clears the mark of a cell if another one has it. The test is `sign-ups/first-cell-added-again-accepts-same-key`.
