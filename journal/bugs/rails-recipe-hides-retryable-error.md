# The guide's Rails code replaced 40001 with another error

**Found by** a tester of the clients. A transaction that spanned the flip raised `ConnectionNotEstablished` or 25P02, so no retry ran.

**Cause.** The `ensure` of `with_tenant` ran `SET` on a connection that ActiveRecord had closed, or in the failed transaction.

**Fix.** An error of that `SET` no longer replaces the block's. The tenant cannot stay set in either case: the connection is gone, or the rollback undoes the block's own `SET`.

**Test.** `frameworks/rails-recipe-hides-retryable-error`.
