package cellcode

import (
	"bytes"
	"compress/flate"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/typenumber"
)

// encodingVersion must change with the meaning of a stored analysis, which includes the values of sqlscan.Flags. A router ignores one of another version.
const encodingVersion = 12

// UnknownVersion stands for the versions of a cell whose event triggers advance none. It equals no version.
const UnknownVersion Version = -1

// These return the cell's versions in a client's session. Unlike the view cellshift.catalog_version, they read no catalog.
const (
	SchemaVersionSQL = "(SELECT COALESCE(pg_catalog.sum(schema_increment)::pg_catalog.int8, 0) FROM cellshift.catalog_change)"
	CodeVersionSQL   = "(SELECT COALESCE(pg_catalog.sum(code_increment)::pg_catalog.int8, 0) FROM cellshift.catalog_change)"
	LockVersionSQL   = "(SELECT COALESCE(pg_catalog.sum(lock_increment)::pg_catalog.int8, 0) FROM cellshift.catalog_change)"
)

// LoginTriggersSQL follows FROM, and selects the application's enabled login triggers. It needs pg_catalog as the search_path.
const LoginTriggersSQL = `pg_event_trigger WHERE evtevent = 'login' AND evtenabled <> 'D' AND evtname <> 'cellshift_login'`

const (
	// sessionSQL gives the coordinator's session and a router's the same results.
	sessionSQL = "SET LOCAL search_path = pg_catalog; SET LOCAL jit = off; SET LOCAL client_encoding = 'SQL_ASCII'; "
	// stampSQL returns the fields of Stamp.
	stampSQL = `WITH ` + fenceObjectsSQL + stampFieldsSQL
	// storedStampSQL is stampSQL for a role that cannot read pg_proc. It takes the fourth field of CatalogState from the analysis of the encoding version %d.
	storedStampSQL = `WITH ` + tenantSequencePatternSQL + `,
		global_read_check AS (SELECT FROM cellshift.code_summary WHERE encoding_version = %d AND split_part(catalog_state, ' ', 4) = 't')` + stampFieldsSQL
	stampFieldsSQL = `
		SELECT coalesce(code_version::text || concat(' ', extract(epoch FROM pg_postmaster_start_time()), ' ', to_regnamespace('cellshift')::oid, ' ',
				EXISTS (TABLE global_read_check), ' ', (SELECT md5(description) FROM tenant_sequence_pattern)), ''),
			CASE WHEN code_version IS NULL THEN -1 ELSE ` + CodeVersionSQL + ` END, coalesce(lock_version, -1),
			 (extract(epoch FROM clock_timestamp()) * 1000000)::int8
		FROM (SELECT) AS singleton LEFT JOIN cellshift.catalog_version ON true`
	// defaultsSQL covers the defaults and login triggers of a new session, which fire no event trigger, and a new installation of the fence, whose types have new OIDs.
	defaultsSQL = `WITH login_triggers (description) AS (SELECT concat(oid, evtenabled, pg_get_functiondef(evtfoid)) FROM ` + LoginTriggersSQL + `)
		SELECT hashtext(concat(to_regnamespace('cellshift')::oid, ' ', string_agg(concat(setdatabase, ' ', setrole, setconfig), '' ORDER BY setdatabase, setrole),
			(SELECT string_agg(description, '' ORDER BY description) FROM login_triggers))), EXISTS (TABLE login_triggers)
		FROM pg_db_role_setting WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND `
	storedSQL = `SELECT catalog_state, code_version, lock_version, analysis_time, content_hash, CASE WHEN content_hash <> %d THEN encode(content, 'hex') END
		FROM cellshift.code_summary WHERE encoding_version = %d`
)

// Roles selects the roles whose session defaults ReadState covers.
type Roles string

// Selections of roles.
const (
	AllRoles    Roles = "true"
	SessionRole Roles = "setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))"
)

// Version changes in the transaction of certain DDL: see cellshift.advance_catalog_version.
type Version int64

// Stamp describes a cell's catalog at one time. It precedes the reads that it describes, so concurrent DDL only makes it look outdated.
type Stamp struct {
	// CatalogState changes with everything that an analysis reads. It is empty if the event triggers advance no version.
	CatalogState             string
	CodeVersion, LockVersion Version
	// UnixMicroseconds is the time on the cell's clock. It orders two outdated stamps.
	UnixMicroseconds int64
}

// IsCurrent reports whether no relevant DDL has committed between the two stamps.
func (s Stamp) IsCurrent(latest Stamp) bool {
	return s.CatalogState != "" && s.CatalogState == latest.CatalogState
}

// Supersedes reports whether what was read with s should replace what was read with held.
func (s Stamp) Supersedes(held, latest Stamp) bool {
	return !held.IsCurrent(latest) && (s.IsCurrent(latest) || s.UnixMicroseconds > held.UnixMicroseconds)
}

// Types are a cell's user-defined types.
type Types struct {
	// Hash is equal for equal types.
	Hash int64
	// Rows is the result of typenumber.CatalogSQL.
	Rows [][]string
}

// Content is immutable.
type Content struct {
	Code  *Summary
	Types *Types
}

// GetHash returns 0 for the zero value.
func (c Content) GetHash() int64 {
	if c.Code == nil {
		return 0
	}
	return c.Code.Hash ^ c.Types.Hash
}

// Analysis is what a router needs to know of a cell's catalog.
type Analysis struct {
	Stamp
	Content
}

// State is the result of ReadState.
type State struct {
	Stamp
	// DefaultsHash changes when open backends become obsolete.
	DefaultsHash int32
	// HasLoginTrigger means that LoginTriggersSQL has a row.
	HasLoginTrigger bool
	// Stored is the coordinator's last analysis, or nil.
	Stored *Analysis
}

// ReadState scans no catalog of the application's objects. It transfers the stored content only if that differs from known.
func ReadState(query Query, roles Roles, known Content) (State, error) {
	otherSQL := ";" + defaultsSQL + string(roles) + ";" + fmt.Sprintf(storedSQL, known.GetHash(), encodingVersion)
	rows, err := query(sessionSQL + stampSQL + otherSQL)
	if pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
		rows, err = query(sessionSQL + fmt.Sprintf(storedStampSQL, encodingVersion) + otherSQL)
	}
	if err != nil {
		return State{}, fmt.Errorf("read the catalog version: %w", err)
	}
	state := State{Stamp: parseStamp(rows[0]), DefaultsHash: int32(parseInteger(rows[1][0])), HasLoginTrigger: rows[1][1] == "t"}
	if len(rows) < 3 {
		return state, nil
	}
	state.Stored = &Analysis{Stamp: parseStamp(rows[2]), Content: known}
	if parseInteger(rows[2][4]) != known.GetHash() {
		if state.Stored.Content, err = decodeContent(rows[2][5]); err != nil {
			return State{}, fmt.Errorf("decode cellshift.code_summary: %w", err)
		}
	}
	return state, nil
}

// Analyze reads the catalogs. It can wait for a migration's lock on a table.
func Analyze(query Query) (*Analysis, error) {
	stamp, types, err := ReadTypes(query)
	if err != nil {
		return nil, err
	}
	rows, err := query(sessionSQL + codeSQL)
	if err != nil {
		return nil, fmt.Errorf("read the application's code: %w", err)
	}
	return &Analysis{Stamp: stamp, Content: Content{Code: summarizeCode(rows), Types: types}}, nil
}

// ReadTypes is the part of Analyze that waits for no lock.
func ReadTypes(query Query) (Stamp, *Types, error) {
	rows, err := query(sessionSQL + stampSQL + ";" + typenumber.CatalogSQL)
	if err != nil {
		return Stamp{}, nil, fmt.Errorf("read the user-defined types: %w", err)
	}
	return parseStamp(rows[0]), &Types{Hash: hashRows(rows[1:]), Rows: rows[1:]}, nil
}

// Store replaces the cell's copy. The commit is asynchronous, since a lost copy is only outdated.
func (a *Analysis) Store(query Query) error {
	var content bytes.Buffer
	writer, _ := flate.NewWriter(hex.NewEncoder(&content), flate.BestSpeed) // The level is valid.
	if err := errors.Join(gob.NewEncoder(writer).Encode(a.Content), writer.Close()); err != nil {
		return fmt.Errorf("encode the analysis of the application's code: %w", err)
	}
	_, err := query(fmt.Sprintf(`SET LOCAL synchronous_commit = off;
		INSERT INTO cellshift.code_summary AS stored VALUES (%d, %s, %d, %d, %d, %d, pg_catalog.decode('%s', 'hex')) ON CONFLICT (encoding_version) DO UPDATE SET
			catalog_state = excluded.catalog_state, code_version = excluded.code_version, lock_version = excluded.lock_version, analysis_time = excluded.analysis_time,
			content_hash = excluded.content_hash, content = CASE stored.content_hash WHEN excluded.content_hash THEN stored.content ELSE excluded.content END`,
		encodingVersion, pg.QuoteLiteral(a.CatalogState), a.CodeVersion, a.LockVersion, a.UnixMicroseconds, a.GetHash(), &content))
	if err != nil {
		return fmt.Errorf("write cellshift.code_summary: %w", err)
	}
	return nil
}

func decodeContent(encoded string) (content Content, err error) {
	if err := gob.NewDecoder(flate.NewReader(hex.NewDecoder(bytes.NewBufferString(encoded)))).Decode(&content); err != nil {
		return Content{}, err
	}
	if content.Code == nil || content.Types == nil {
		return Content{}, errors.New("the content lacks its code or its types")
	}
	content.Code.SequenceRelations.compilePattern()
	return content, nil
}

func parseStamp(row []string) Stamp {
	return Stamp{CatalogState: row[0], CodeVersion: Version(parseInteger(row[1])), LockVersion: Version(parseInteger(row[2])), UnixMicroseconds: parseInteger(row[3])}
}

func parseInteger(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64) // The server prints its integers in decimal.
	return value
}

// hashRows sorts rows, so that the order of a scan does not matter.
func hashRows(rows [][]string) int64 {
	slices.SortFunc(rows, slices.Compare)
	hash := fnv.New64a()
	for _, row := range rows {
		_, _ = fmt.Fprintf(hash, "%q", row) // Never fails.
	}
	return int64(hash.Sum64())
}
