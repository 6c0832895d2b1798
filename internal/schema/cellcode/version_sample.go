package cellcode

// VersionSampleSQL is the select list for ParseVersionSample. It reads no catalog.
const VersionSampleSQL = CodeVersionSQL + ", (EXTRACT(epoch FROM pg_catalog.clock_timestamp()) OPERATOR(pg_catalog.*) 1000000)::pg_catalog.int8"

// VersionSample is a cell's code version, with a time on its clock that follows the read.
type VersionSample struct {
	version          Version
	unixMicroseconds int64
}

// ParseVersionSample takes the columns of VersionSampleSQL.
func ParseVersionSample(columns []string) VersionSample {
	return VersionSample{version: Version(parseInteger(columns[0])), unixMicroseconds: parseInteger(columns[1])}
}

// Precedes reports whether an analysis with this stamp can lack DDL that sample includes. It is false for a cell without versions.
func (s Stamp) Precedes(sample VersionSample) bool {
	return s.CodeVersion != UnknownVersion && s.CodeVersion != sample.version && s.UnixMicroseconds <= sample.unixMicroseconds
}
