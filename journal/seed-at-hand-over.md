# Every hand-over seeds random()

**Problem.** A seed from a computed setting name, a policy, a default, a rule or dynamic SQL reached the backend's next client. The router closed a backend only after a seed that some text showed.
We had also listed a function's `SET seed` clause, which PostgreSQL 18 refuses.

| Option | Result |
|---|---|
| Observe the seed | `SHOW seed` answers `unavailable`, and the generator reaches every state by itself, so a value proves nothing. |
| Seed the backend, and search its known sequence for the next value | Exact only up to a bound on the client's calls, and `ORDER BY random()` exceeds any. Not built. |
| Seed only after code that can have seeded | Keeps the server's 128 bits for most backends, but is a prediction again. |
| **Seed in the check of every hand-over** | Chosen. 5,000 instructions: a prepared read with a hand-over went from 379,000 to 384,000 on PostgreSQL 18. |

**The price is entropy.** `setseed` takes 53 bits, and no other function assigns the state. One value of `random()` has 52 bits anyway, but a token built from several calls now has 53 instead of 128.
Two of 100 million hand-overs share a seed with a probability of about 40%. A counter in each router would not help, since the routers' ranges overlap equally often. Skipping a random number of values adds one bit for each doubling of its cost.

**A seed that the catalog shows stays with its client.** The new seed protected the next client, but the first one lost a seed that a policy, default or rule had set.
The search for session locks already reads those expressions, so it now looks for `setseed` too, and the same call graph says which statements pin their session.
That is coarse: a default pins every write on the cell, and a policy every statement, as they already did through a function. Following each table through views, partitions and cascades would be exact, but each missed path is a lost seed. Views keep their search by name.
