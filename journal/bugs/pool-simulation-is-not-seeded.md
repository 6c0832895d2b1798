# A simulation of the pool's size failed by chance

**Found by** a run of the unit tests.

**Symptom.** `TestPoolStopsGrowingWhenItSaturatesTheServer` found 13 backends instead of at most 12, in 3 of 2,000 runs.

**Cause.** The simulation seeded its load, but the sizer drew the interval of its growth on a saturated server from the global source. Three short intervals in a row are within its design.

**Fix.** The simulation gives the sizer a seeded source too. Its load and its limits are unchanged.

**Cost.** None.

**Test.** That test, which passes 2,000 of 2,000 runs.
