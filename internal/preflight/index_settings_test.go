package preflight

import "testing"

func TestIndexesThatDependOnSettings(t *testing.T) {
	t.Parallel()
	const ddl = `CREATE TABLE items (id int PRIMARY KEY, org int NOT NULL, title text, created_at timestamptz);
		CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::date; END';
		CREATE FUNCTION get_words(text) RETURNS tsvector LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN to_tsvector($1); END';
		CREATE FUNCTION get_minute(timestamptz) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN extract(minute FROM $1); END';
		CREATE FUNCTION get_hour(timestamptz) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN extract(hour FROM $1); END';
		CREATE FUNCTION get_region() RETURNS text LANGUAGE sql STABLE RETURN current_setting('app.region', true);
		CREATE FUNCTION get_label(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.get_region() || $1; END';
		CREATE EXTENSION pg_trgm; SELECT FROM show_limit();
		CREATE FUNCTION is_similar(text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 OPERATOR(public.%) ''run''; END';
		CREATE FUNCTION get_trigrams(text) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.show_trgm($1); END';
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET TimeZone = UTC', current_database()); END $$;`
	const dayIndexDDL = "CREATE INDEX ON items (org, get_day(created_at) DESC);"
	const regionIndexDDL = "CREATE INDEX ON items (get_label(title));"
	for name, testCase := range map[string]struct {
		indexDDL, writerZone string
		expected             []string
	}{
		"another time zone":                {dayIndexDDL, "Asia/Tokyo", []string{"depends on TimeZone"}},
		"the owner's time zone":            {dayIndexDDL, "UTC", nil},
		"function with a setting":          {dayIndexDDL + "ALTER FUNCTION get_day SET TimeZone = 'Asia/Tokyo'", "Asia/Tokyo", nil},
		"predicate":                        {"CREATE INDEX ON items (id) WHERE get_day(created_at) = '2030-01-02'", "UTC", []string{"depends on TimeZone"}},
		"custom parameter":                 {regionIndexDDL, "UTC", []string{"depends on app.region"}},
		"custom parameter of the caller":   {regionIndexDDL + "ALTER FUNCTION get_label SET app.region = 'eu'", "UTC", nil},
		"custom parameter of the database": {regionIndexDDL + "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET app.region = eu', current_database()); END $$", "UTC", nil},
		"custom parameter in a predicate":  {"CREATE INDEX ON items (id) WHERE get_label(title) IS NOT NULL", "UTC", []string{"depends on app.region"}},
		"entry with another row's value":   {"CREATE INDEX ON items (get_hour(created_at))", "Asia/Tokyo", []string{"depends on TimeZone"}},
		"fractional offset":                {"CREATE INDEX ON items (get_minute(created_at))", "Asia/Kolkata", []string{"depends on TimeZone"}},
		"collation of the index":           {`CREATE INDEX ON items (org, coalesce(get_label(title), '') COLLATE "POSIX")`, "UTC", []string{"depends on app.region"}},
		"independent inverted index":       {"CREATE INDEX ON items USING gin (get_words(title)); ALTER FUNCTION get_words SET default_text_search_config = english", "UTC", nil},
		"extension in a hash index":        {"CREATE INDEX ON items USING hash (is_similar(title))", "UTC", []string{"depends on pg_trgm.similarity_threshold"}},
		"extension in a predicate":         {"CREATE INDEX ON items (id) WHERE is_similar(title)", "UTC", []string{"depends on pg_trgm.similarity_threshold"}},
		"extension in a B-tree":            {"CREATE INDEX ON items (is_similar(title))", "UTC", nil},
		"extension with a setting":         {"CREATE INDEX ON items USING hash (is_similar(title)); ALTER FUNCTION is_similar SET pg_trgm.similarity_threshold = 0.3", "UTC", nil},
		"independent extension function":   {"CREATE INDEX ON items USING gin (get_trigrams(title))", "UTC", nil},
		"inverted index":                   {"CREATE INDEX ON items USING gin (get_words(title))", "UTC", []string{"depends on default_text_search_config"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			request := scenario{ddl: ddl + testCase.indexDDL, sourceSQL: "SET app.region = eu; SET TimeZone = '" + testCase.writerZone + `';
				INSERT INTO items SELECT n, 1, 'running', timestamptz '2030-01-01 00:00+00' + n * interval '1 hour' FROM generate_series(1, 500) n; ANALYZE items`}.createRequest(t)
			requireBlockers(t, runPlan(t, request), testCase.expected...)
		})
	}
}
