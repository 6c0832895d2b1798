# A controller exited without file descriptors

**Found by** an independent test. 300 idle clients used up a limit of 256, and the controller exited within 30 s.

**Cause.** The embedded etcd ends the process if its periodic purge cannot open a directory.

**Fix.** The API's listener leaves 2,048 descriptors, or half of the limit if that is less. Further clients wait in the kernel's queue, and fail over as from a paused controller.

**Cost.** One `getrlimit` per accepted connection.

**Test.** `intermittent/controller-exits-without-file-descriptors`.
