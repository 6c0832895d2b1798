package fence

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
)

// dependentsSQL describes the objects outside the schema cellshift that DROP SCHEMA CASCADE would drop, except the fence's triggers and policies.
const dependentsSQL = `
	WITH RECURSIVE installed(classid, objid) AS (
		SELECT 'pg_namespace'::regclass::oid, oid FROM pg_namespace WHERE nspname = 'cellshift'
		UNION
		SELECT dependency.classid, dependency.objid FROM installed
		JOIN pg_depend AS dependency ON (refclassid, refobjid) = (installed.classid, installed.objid)
		WHERE deptype IN ('a', 'i') OR refclassid = 'pg_namespace'::regclass
	)
	SELECT DISTINCT pg_describe_object(classid, objid, objsubid) AS description FROM pg_depend
	WHERE (refclassid, refobjid) IN (TABLE installed) AND (classid, objid) NOT IN (TABLE installed)
		AND NOT (classid = 'pg_trigger'::regclass AND objid IN (SELECT oid FROM pg_trigger WHERE lower(tgname) ~ '^(!|.?~)?cellshift_'))
		AND NOT (classid = 'pg_policy'::regclass AND objid IN (SELECT oid FROM pg_policy WHERE starts_with(polname, 'cellshift_hide_')))
		AND NOT (classid = 'pg_event_trigger'::regclass AND objid IN (SELECT oid FROM pg_event_trigger WHERE starts_with(evtname, 'cellshift_')))`

// requireNoDependentsSQL raises dependent_objects_still_exist, with the first 10 descriptions.
const requireNoDependentsSQL = `DO $$ DECLARE descriptions text[] := ARRAY(` + dependentsSQL + ` ORDER BY 1); BEGIN
	IF descriptions <> '{}' THEN
		RAISE EXCEPTION '% objects of the application depend on schema cellshift; drop them, or redefine them without it: %',
			cardinality(descriptions), array_to_string(descriptions[:10], '; ') USING ERRCODE = 'dependent_objects_still_exist';
	END IF; END $$`

// CheckUninstallable fails if Uninstall would drop a view, policy, constraint or other object of the application.
func CheckUninstallable(ctx context.Context, querier pg.Querier) error {
	if _, err := querier.Exec(ctx, requireNoDependentsSQL); err != nil {
		return fmt.Errorf("cannot uninstall the fence: %w", err)
	}
	return nil
}
