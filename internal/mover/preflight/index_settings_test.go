package preflight

import "testing"

func TestIndexesThatDependOnSettings(t *testing.T) {
	t.Parallel()
	const ddl = `CREATE TABLE items (id int PRIMARY KEY, org int NOT NULL, title text, created_at timestamptz);
		CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::date; END';
		CREATE FUNCTION get_words(text) RETURNS tsvector LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN to_tsvector($1); END';
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET TimeZone = UTC', current_database()); END $$;`
	const dayIndexDDL = "CREATE INDEX ON items (org, get_day(created_at) DESC);"
	for name, testCase := range map[string]struct {
		indexDDL, writerZone string
		expected             []string
	}{
		"another time zone":       {dayIndexDDL, "Asia/Tokyo", []string{"depends on TimeZone"}},
		"the owner's time zone":   {dayIndexDDL, "UTC", nil},
		"function with a setting": {dayIndexDDL + "ALTER FUNCTION get_day SET TimeZone = 'Asia/Tokyo'", "Asia/Tokyo", nil},
		"predicate":               {"CREATE INDEX ON items (id) WHERE get_day(created_at) = '2030-01-02'", "UTC", []string{"depends on TimeZone"}},
		"inverted index":          {"CREATE INDEX ON items USING gin (get_words(title))", "UTC", []string{"depends on default_text_search_config"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			request := scenario{ddl: ddl + testCase.indexDDL, sourceSQL: "SET TimeZone = '" + testCase.writerZone + `';
				INSERT INTO items SELECT n, 1, 'running', timestamptz '2030-01-01 00:00+00' + n * interval '1 hour' FROM generate_series(1, 500) n; ANALYZE items`}.createRequest(t)
			requireBlockers(t, runPlan(t, request), testCase.expected...)
		})
	}
}
