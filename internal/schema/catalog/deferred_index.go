package catalog

// DeferredIndexMarker is the predicate of a deferred index's placeholder, or its first term, as pg_get_expr prints it.
const DeferredIndexMarker = `('cellshift deferred index v1'::text IS NULL)`
