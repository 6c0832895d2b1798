# A handler in C, or a superuser's, hides a refused write (open)

**Found by** a review, and reproduced by an independent test. A direct call on the old cell succeeded, and no cell had its row.

**Cause.** A handler for `assert_failure`, or one in C, catches every error that the fence can raise.

**No fix was tried.** Only the end of the session escapes such a handler.

**Test.** `direct-clients/superuser-handler-hides-refused-write`, an expected failure.
