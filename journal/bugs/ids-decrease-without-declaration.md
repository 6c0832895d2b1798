# IDs decreased at a cutover without `unordered_sequences`

**Found by** an independent test. A tenant got 677018220 before a cutover and 75235330 after it.

**Cause.** Grants between the preparation and the attempt passed a quarter of the range, which cleared `is_ordered`. The check in the pause compared only sequences with that flag.

**Fix.** It also compares every sequence that the tenancy file does not declare. A failure repeats the preparation, which asks for the declaration.

**Cost.** None for an ordered sequence.

**Tests.** `TestCheckOrderComparesUndeclaredSequenceThatHasLostItsOrder`, and the script `ids-decrease-without-declaration`.
