package cellcode

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// NoLockDeclaration in a function's comment declares that the code which the function does not show takes no session-level advisory lock.
const NoLockDeclaration = "cellshift:no_session_locks"

const (
	// unknownCode stands for the body of a function in C.
	unknownCode = "EXECUTE"

	// lockSourcesSQL has the rows of codeSQL with lockSourceMarker, eventTriggerMarker and noLockMarker. The last column is true for a call by a write.
	// pg_depend has every use of an application's function by another object, but omits the server's own functions.
	// Summary.SeedingViews has the views that call setseed.
	lockSourcesSQL = `WITH state_functions AS (SELECT proname = 'setseed' AS is_seed, min(CASE proname WHEN 'setseed' THEN 'setseed()' ELSE '` + unknownCode + `' END) AS call,
					array_agg(oid) AS oids, ':funcid (' || string_agg(oid::text, '|') || ') ' AS pattern FROM pg_proc
				WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^(query_to_xml.*|ts_stat|ts_rewrite|pg_(try_)?advisory_lock.*|setseed)$' GROUP BY is_seed)
			SELECT caller, '` + lockSourceMarker + `', code, needs_write FROM (
				SELECT CASE classid WHEN 'pg_proc'::regclass THEN (SELECT proname::text FROM pg_proc WHERE oid = objid) ELSE '' END,
						format('%I()', proname), classid = ANY ('{pg_trigger, pg_attrdef}'::regclass[])
					FROM routines JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = routines.oid
					WHERE classid <> ALL ('{pg_event_trigger, pg_language, pg_foreign_data_wrapper, pg_am}'::regclass[])
				UNION SELECT proname, prosrc || ' ` + unknownCode + `', false FROM routines JOIN pg_language ON pg_language.oid = prolang WHERE lanname IN ('c', 'internal')
					AND (prosrc ~ 'advisory_lock' OR proparallel <> 's' AND provolatile <> 'i' AND 'internal'::regtype <> ALL (proargtypes) AND prosrc <> 'moddatetime')
				UNION SELECT proname, 'SET LOCAL custom.setting = 1', false FROM routines, unnest(proconfig) AS setting WHERE setting ~ '^[^=]*\.'
				UNION SELECT proname, call, false FROM state_functions, routines JOIN pg_aggregate ON aggfnoid = routines.oid
					WHERE oids && ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[]
				UNION SELECT '', call, is_seed FROM state_functions, rules WHERE NOT (is_seed AND ev_type = '1') AND concat(ev_qual, ev_action) ~ pattern
				UNION SELECT '', call, needs_write FROM state_functions, (SELECT concat(polqual, polwithcheck), false FROM policies
					UNION ALL SELECT conbin::text, contypid = 0 FROM checks
					UNION ALL SELECT adbin::text, true FROM defaults
					UNION ALL SELECT typdefaultbin::text, true FROM pg_type WHERE typtype = 'd'
					UNION ALL SELECT tgqual::text, true FROM pg_trigger WHERE NOT starts_with(tgname, 'cellshift_')
					UNION ALL SELECT format(':funcid %s ', oprcode::oid), false FROM pg_operator WHERE oid >= 16384
					UNION ALL SELECT format(':funcid %s ', castfunc), false FROM pg_cast WHERE oid >= 16384) AS expressions (tree, needs_write) WHERE tree ~ pattern
			) AS sources (caller, code, needs_write)
			UNION ALL SELECT '', '` + eventTriggerMarker + `', format('%I()', proname), false FROM routines JOIN pg_event_trigger ON evtfoid = routines.oid
			UNION ALL SELECT '', '` + noLockMarker + `', proname::text, false FROM routines
				LEFT JOIN pg_description ON classoid = 'pg_proc'::regclass AND objoid = routines.oid
				GROUP BY proname HAVING bool_and(strpos(coalesce(description, ''), '` + NoLockDeclaration + `') > 0)`
)

// HiddenState says which statements can create, through the cell's code, state that the server shows at no small cost, or not at all. It never guesses
// what dynamic SQL, or code in another language than SQL and PL/pgSQL, does: that counts among Assigners, and without NoLockDeclaration among PossibleLockers.
type HiddenState struct {
	// Lockers has the code that reaches the name of a session-level advisory lock's function, and Assigners the code that can define a custom setting.
	Lockers, PossibleLockers, Assigners map[sqlscan.CallKey]bool
	// Seeders has the code that reaches a call of setseed outside a view or a function's body, such as that of a policy, default or rule.
	Seeders map[sqlscan.CallKey]bool
}

// FindEffects takes the statement sql, whose classification is info.
func (h HiddenState) FindEffects(info *sqlscan.Statement, sql string, hasBackslashEscapes bool) (effects CallEffects) {
	if len(h.Lockers) == 0 && len(h.PossibleLockers) == 0 && len(h.Assigners) == 0 && len(h.Seeders) == 0 {
		return effects
	}
	keys := append(sqlscan.ListPossibleCalls(sql, hasBackslashEscapes), sqlscan.CallOfRead)
	if info.Flags.Has(sqlscan.FlagMayPin) {
		// SELECT INTO is DDL.
		keys = append(keys, sqlscan.CallOfDDL)
	}
	for _, key := range keys {
		if h.Lockers[key] {
			effects.Flags |= sqlscan.FlagTakesSessionLock | sqlscan.FlagTakesAdvisoryLock
		}
		if h.PossibleLockers[key] {
			effects.Flags, effects.MayTakeSessionLock = effects.Flags|sqlscan.FlagTakesAdvisoryLock, true
		}
		if h.Seeders[key] {
			effects.Flags |= sqlscan.FlagSeedsRandom
		}
		effects.MayDefineSetting = effects.MayDefineSetting || h.Assigners[key]
	}
	return effects
}

// findHiddenState takes the rows of codeSQL.
func findHiddenState(rows [][]string) HiddenState {
	callers, isDeclared := map[sqlscan.CallKey][]sqlscan.CallKey{}, map[string]bool{}
	for _, row := range rows {
		if row[1] == noLockMarker {
			isDeclared[row[2]] = true
		}
	}
	var sources, possibleSources, assigners, seeders []sqlscan.CallKey
	for _, row := range rows {
		name, language, code := row[0], row[1], row[2]
		caller, isCode := findCaller(row)
		if !isCode && language != "sql" {
			continue
		}
		flags := sqlscan.FlagTakesSessionLock
		if slices.Contains([]string{"sql", "plpgsql", lockSourceMarker, eventTriggerMarker}, language) {
			flags = sqlscan.ScanCode(code).Flags
		}
		if flags.Has(sqlscan.FlagLocal | sqlscan.FlagChangesSettings | sqlscan.FlagTakesSessionLock) {
			assigners = append(assigners, caller)
		}
		if !isCode {
			// This is a printed expression, whose calls lockSourcesSQL has.
			continue
		}
		if language == lockSourceMarker && flags.Has(sqlscan.FlagSeedsRandom) {
			seeders = append(seeders, caller)
		}
		if flags.Has(sqlscan.FlagTakesSessionLock) {
			if name == "" || strings.Contains(strings.ToLower(code), "advisory_lock") {
				sources = append(sources, caller)
			} else if !isDeclared[name] {
				possibleSources = append(possibleSources, caller)
			}
		}
		for _, callee := range sqlscan.ListPossibleCalls(code, false) {
			callers[callee] = append(callers[callee], caller)
		}
	}
	return HiddenState{
		Lockers: findCallers(callers, sources...), PossibleLockers: findCallers(callers, possibleSources...),
		Assigners: findCallers(callers, assigners...), Seeders: findCallers(callers, seeders...),
	}
}

// findCaller returns the key under which statements run the code of a row of codeSQL.
func findCaller(row []string) (caller sqlscan.CallKey, isCode bool) {
	switch name, language, needsWrite := row[0], row[1], row[3] == "t"; {
	case name != "":
		return sqlscan.NewCallKey(name), true
	case language == eventTriggerMarker:
		return sqlscan.CallOfDDL, true
	case needsWrite:
		return sqlscan.CallOfWrite, language == lockSourceMarker
	default:
		return sqlscan.CallOfRead, language == lockSourceMarker
	}
}
